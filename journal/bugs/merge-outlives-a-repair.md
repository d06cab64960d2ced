# A merge of slots that were given up replaced the nodes that were acknowledged afterwards

- **Found by** a tester of the operator's tools.
- **Showed as** 404 for a node that was appended after an operator had given up lost slots. Those slots' nodes were back, and `verify` said sound. It took a compact node that had read them and was paused, or whose last swap landed late.
- **Cause.** The log used the slots' numbers again, and the claim on them still stood. Publishing it raised the floor over the new slots.
- **Fix.** Before a takeover writes its fence, and before a repair writes its voids, it revokes every merge that passes the log's end, and finds the end again (`lsm/outlived.rs`). If the merge is published first, nothing was lost, and the log goes on after it.
  A fix in the repair alone would not do: the last slots are given up with no repair.
- **Left.** A claim that is made after the takeover's look stands. Its job then fails on the lost slot, unless that has no blocks and so is not read. That takes a second stall just there, and has not been shown. The log would depart from its record, and be `corrupt`.
- **Cost.** None without such a claim. With one, two more proofs of the log and a swap. A takeover by an earlier release revokes nothing.
- **Test.** `a_merge_of_slots_that_were_given_up_is_not_published`, and `stored/merge_outlives_a_repair`, also with `--last` and `--paused`.
