# A repeated drop of an unpruned copy took the pruned one

- **Found by** a tester of recovery, a model.
- **Showed as** a 200 for a repeated drop, which took the tree that had been restored since.
- **Cause.** A restored tree that kept its incarnation still answered to those from before its prunings. `--before-pruning` makes trees of those.
- **Fix.** No restored tree answers to them.
- **Cost.** A request from before the pruning gets 404 from a restored tree.
- **Test.** The script `recovery/repeated_drop_of_an_unpruned_copy_takes_the_next`.
