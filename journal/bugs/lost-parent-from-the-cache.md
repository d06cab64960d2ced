# A node's own cache gave a parent that a restore had lost

- **Found by** the tester of the core's record of calls, a model, and the project's own journal.
- **Showed as** the same as [from a peer](lost-parent-from-a-peer.md), after a loss of under 4 s or of one tree.
- **Cause.** A commit looked only at its own log and at the witness.
- **Fix.** A batch with a parent in another partition waits for a look at that log's last slots.
- **Cost.** A round of up to three reads for such a batch, shared by all that wait for that partition. With the record of the log's end and the other fixes of that change, the simulated trickle of 400 appends a second, a fifth of them forks, costs $467 a month and has a p99 of 305 ms. Its bounds were $400 and 300 ms.
- **Test.** `no_cache_gives_a_parent_that_a_restore_has_lost`, with one owner; the scripts `append_on_lost_parent_after_short_restore` and `single_tree_restore_takes_lost_parent`.
- **Left.** A batch whose look came before the restore and whose commit lands after it: see [strays-and-holes.md](../strays-and-holes.md).
