# Strays and holes

A slot past a log's end is either behind a hole, and holds acknowledged nodes, or a stray that a restore has overtaken. Release 0.4.0 took it for a stray
unless it could prove a hole. Now it is a hole unless something proves a stray:

- the log has gone on in another epoch,
- the writer's witness is in the store with a lower count than the slot's voucher. A witness that is gone proves nothing, or
- the writer's own record of the log's end stops short of the gap. Acknowledgements wait for that record, so nothing from the gap on had one.

Strays have also become rarer: any commit whose write has failed looks at the log before it is sent again, and a restore nearly always fails a request.

## Why an acknowledgement takes two writes

If a slot is the only write before its acknowledgement, a store that loses it is, byte for byte, the store from just before the append. No reader can tell the two apart. So a second write must
come between, and after the slot: one that ran beside it could land alone in a plain crash, and then call a sound log damaged. [What that costs](bug-last-slots-lost-with-their-owner.md).

## What needs `verify --repair`

A slot past a gap whose writer has no record in the store: one of 0.4.0, or one whose first commit the copy lacks. `verify --repair` is the operator's word that it was a restore.
It moves at most two slots out of the log and keeps their bytes. It refuses if the record of the end is past the gap.

## What is still open

**A record that a restore overtakes** (`record_overtaken_by_a_short_restore`). It is conditional on the record before, so it lands only in a copy from between that and its own slots, and its voucher is refuted if the
witness was raised since. What remains is the same bytes as a store that has lost an acknowledged slot, so it gives `corrupt`. A third write would tell them apart: announce after the slot, look at the log,
and record on top of the announcement. That was left out. It would add two more rounds to every acknowledgement, and pass the 28 s of a command on a store that takes 5.5 s for a request, to turn a rare error into an answer.

**A delete that a restore overtakes** destroys the copy's only bytes of those nodes, and now gives `corrupt`: see [its file](bug-delete-overtaken-by-a-failover.md). So does an overtaken swap that publishes a job's lost files.

**A commit that a restore overtakes may continue its own log and have a lost parent in another** (`commit_outlives_its_parent_in_a_restore`). A design exists, and none was built:

- No writer can prevent it. A write can be conditional only on its own key, which the copy has unchanged, and the writer may end before it looks again. So readers must judge.
- Passing over any slot whose voucher is refuted would mend losses of over 4 s only. It adds a round to every cold read of a log, and one witness that is put back alone would silently cost sound slots.
- Judging by the parents themselves takes a lookup for each stream that a log's last two slots fork from, in every question, merge and takeover.
- Having each slot name the ends and epochs of the logs that it rests on is exact and cheap to check. It changes the slots' format, the peers' replies and every reader: a view could take a slot only after a look at other partitions, which views know nothing of.
