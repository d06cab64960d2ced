# `recover` took a gap in a log of 0.8.0 for a failover

- **Found by** a tester of recovery, a model.
- **Showed as** 100 sound nodes that were given up with the one orphan of their batch.
- **Cause.** A batch is divided only if no failover can have refused it. Only `acks/` was asked, which format 8 lacks.
- **Fix.** Two other things show that there was none.
  - The writer's witness says how far its log was acknowledged. Only slots after an epoch's anchor count as lost, since it does not say which are collected.
  - A merge looks for the parents after its claim. So a copy of the store that has the merged child had its parent too, and merged batches are divided.
- **Wrong guess.** That the witness would do. It lags by up to 4 s, and the script kills the writer sooner.
- **Not chosen.** To believe the later slots, which vouch for the lost one too. So does a slot that lands late in an older copy.
- **Not covered.** Unmerged batches of a writer's last 4 s before a kill, or whose witness is deleted after a week. They have the bytes of a failover, and stay or go whole.
- **Tests.** The scripts `recovery/recover_gives_up_sound_nodes_of_0_8_0` and `recovery/recover_gives_up_unmerged_nodes_of_0_8_0`.
