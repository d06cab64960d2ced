# Strays and holes

A slot past a log's end is either behind a hole, and holds acknowledged nodes, or a stray that a restore has overtaken. Release 0.4.0 took it for a stray
unless it could prove a hole. Now it is a hole unless something proves a stray:

- the log has gone on in another epoch,
- the writer's witness is in the store with a lower count than the slot's voucher. A witness that is gone proves nothing, or
- the writer's own record of the log's end stops short of the gap. Acknowledgements wait for that record, so nothing from the gap on had one.

The record itself is a stray only by the witness, since [a write can land in a hole](bugs/fence-takes-a-lost-slots-place.md) and begin another epoch there.

Strays have also become rarer: any commit whose write has failed looks at the log before it is sent again, and a restore nearly always fails a request.

## Why an acknowledgement takes two writes

If a slot is the only write before its acknowledgement, a store that loses it is, byte for byte, the store from just before the append. No reader can tell the two apart. So a second write must
come between, and after the slot: one that ran beside it could land alone in a plain crash, and then call a sound log damaged. [What that costs](bugs/last-slots-lost-with-their-owner.md).

## What needs `verify --repair`

A slot past a gap whose writer has no record in the store: one of 0.4.0, or one whose first commit the copy lacks. `verify --repair` is the operator's word that it was a restore.
It moves at most two slots out of the log and keeps their bytes. It refuses if the record of the end is past the gap, unless a restore can have overtaken that record.

## What is still open

**A record that a restore overtakes**, if its writer ends, or has sent a later slot whose parent is lost: `corrupt` until that record is deleted. [Its file](bugs/record-overtaken-by-a-failover.md) has the proof.

**A delete that reaches a copy older than `--replica-lag`**, if its node ends: see [its file](bugs/delete-overtaken-by-a-failover.md).

A commit that outlived its parent is [fixed](bugs/commit-outlives-its-parent.md), by the writer, which this page had called impossible.
