# One store's failover emptied a restored tree

- **Found by** a tester of the core, a model.
- **Showed as** a count of 0 with a 200, in a tree that `verify` called sound.
- **Cause.** Only `ends/P` showed where a restored log ends, and it can lie in the same store as the slots.
- **Fix.** A reader compares the end with the descriptor's `restores`, which it has in memory.
- **Wrong guess.** The finder and I both blamed the missing note of written partitions. With that note, 4 of 64 trees were still empty, since their manifests had survived.
- **Test.** The script `recovery/one_stores_failover_empties_a_restored_tree`.
