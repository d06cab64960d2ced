# A rebuilt manifest left out an epoch whose receipt was lost too

- **Found by** a developer, a model, by reading. A tester of the core, a model, found the case of the first receipt.
- **Showed as** a tree that was silently shorter. With the first receipt lost and a merged file left, as when one of two stores fails over, no command made the tree serve again.
- **Cause.** Only receipts named the epochs. Commands checked the logs for later ones, and nodes did not.
- **Not chosen.** To give nodes the commands' refusal. A first commit is written beside its receipt, so a receipt that is only on its way has the same bytes, and the loss of the manifest alone would have made the tree `corrupt`.
- **Fix.** `log/partition/lost_receipts.rs` takes such epochs from the logs, since each piece names its epoch and the one before. That replaces the commands' check, and also serves a manifest that has gone back. An epoch that lacks its opening, has a rival, follows an unknown one or is a recovery's leaves the tree `corrupt`.
- **Wrong guess.** My first story of such doubt used an epoch that I took for empty. It had a piece, and the rebuilding was right.
- **Cost.** Each attempt reads the directory of every slot in the store, and the first piece of each such epoch. It is made only before the partition's first collection.
- **Tests.** `a_manifest_that_is_lost_with_the_newest_receipts_is_written_again_with_their_epochs`, `a_lost_manifest_whose_epochs_are_in_doubt_hides_none_and_ends_no_node`; the script `recovery/one_stores_failover_has_no_remedy`.
