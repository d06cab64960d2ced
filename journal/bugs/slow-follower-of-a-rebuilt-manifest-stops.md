# A node that is slow to follow a rebuilt manifest stops

- **Found by** seed 2500710011178, minutes before the release's engine was frozen. It was fixed in 0.10.0.
- **Showed as** a compact node that exited with "the object store has lost a write", after one young manifest was lost. No data was lost, and no answer was wrong.
- **Cause.** A rebuilt manifest has no runs, so a node that had seen merges reads their pieces from the logs again, in `adopt_rebuilt`. This node took four seconds over that. Meanwhile the pieces were merged anew and their slots collected, and it took the shorter log for a rollback.
- **Fix.** It reads the manifest again after the pieces, and goes on from that manifest's floor, as every other reader does. A retryable error was not needed.
- **How likely.** Slots are collected only after `--replica-lag`, which is 15 minutes by default. A node would have to be paused for that long in the middle of this read.
- **Test.** `a_node_that_is_slow_to_follow_a_manifest_that_was_written_again_does_not_stop`, which stopped its node before.

Seed 2000720011360 has the same cause: its node read the rebuilt manifest at 3.2 s, and the collected slots at 5.5 s.
