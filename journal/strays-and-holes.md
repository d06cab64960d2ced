# Strays and holes

A slot past a log's end is either behind a hole, and holds acknowledged nodes, or a stray that a restore has overtaken. Release 0.4.0 took it for a stray
unless it could prove a hole. Now it is a hole unless something proves a stray:

- the log has gone on in another epoch, or
- the writer's witness is in the store with a lower count than the slot's voucher. Every commit has a voucher now. A witness that is gone proves nothing.

Strays have also become rarer: any commit whose write has failed looks at the log before it is sent again, and a restore nearly always fails a request.

## What needs `verify --repair`

Take a store in which slot 3 is the only write between a copy and slot 4. If slot 3 is deleted, or if the store goes back to the copy just before slot 4 lands, the
bytes that remain are the same. No reader can answer in the second case without answering short in the first, so both give `corrupt`. The script
`quiet_commit_overtaken_by_a_short_restore` expects an answer, and stays open. A second write with every commit would tell the two apart. The record of the log's end is such
a write, but some stores take one a second to a key, so it lags.

`verify --repair` is the operator's word that it was a restore. It moves at most two slots out of the log and keeps their bytes. It refuses if the record of the end is past the gap.

## What is still open

A commit that a restore overtakes may continue its own log and have a lost parent in another (`commit_outlives_its_parent_in_a_restore`). Two cures were considered, and neither was built:

- Pass over any slot whose voucher is refuted, even one that continues the log. A replica that copies objects out of order could then lose sound slots silently, and a loss of under 4 s would still pass.
- Have each slot name the ends and epochs of the logs that it rests on, and have readers check those. That is sound, but changes the slots' format, the peers' replies and every reader.
