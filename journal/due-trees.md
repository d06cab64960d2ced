# A tree is due before its policy removes it

## Problem

A policy infers from silence that nobody wants a tree. Each release found one more way for a live writer to look silent: a full owner, a waiting hand-over, a suspended node, a restarted one. Two scripts were still open in 0.9.0: a batch refused by a node that had not joined, and one refused just before a kill.
They cannot be patched. In both, the store and every member are in the same state as if no batch had been sent. And the first sign that anyone got of the mistake was that the tree had gone.

## Options

| option | for | against |
|---|---|---|
| Count only saved appends, and allow a day to object | Deletes about 200 lines that collect refusals | A writer that is refused for the whole time loses its tree, which six scripts forbid |
| Write each refusal to the store | Survives the kill | The node that refuses is most often the one without a store |
| Drop, and keep the files for a day | No alert is needed in time | Needs an undo of closing and pruning, and writers have had their final `closed` |
| A new phase with a counter of its own | Explicit | A new stored layout, and a second count that every append must reset |
| **Let the same count run on** | No new stored field. All that starts the time anew ends the due time too | "Due" is derived, and so lags by a write |

The last was built, and the others were judged on paper. A tree is due while `idle.ms >= after_ms`, and is removed at `after_ms + min(after_ms, 1 day)`. Outages do not count in the second part either, so an alert that could not fire uses none of it up.

## What needed care

- **A wait must end where the tree becomes due.** Otherwise one write could take the count past that point, and up to an hour of the day would never show.
- **The stored phase `Due` was the wrong hook.** It ends the tree's epochs and makes each takeover write the descriptor, which suits a second and not a day. It is now called `Expiring`. One that 0.9.0 has stored goes back to counting unless the whole time has passed.
- **The last look at the members** compared the quiet time with `after_ms`. Left so, a batch that only this look finds would have got the first part of the time and not the second.
- **The description compares the count of nodes** with the one that the policy has counted. So a tree is no longer shown as due once an append is acknowledged, although the keeper may write that later.

## The two scripts

The killed node's script passes, but not because the batch is seen: the due time covers what is lost. The same kill while the tree is due still loses the batch. The starting node's script cannot pass, and was deleted. Both cases are in the limits.

Most other tests got half their policy's time. So the removal falls where it did, and their bounds are unchanged. Leaving them alone would have been worse than a failure: those that check that a tree stays would have passed with the bug back in.
