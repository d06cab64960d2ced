# A recovery gave up stored nodes for a lost or older manifest

- **Found by** a tester of recovery, a model.
- **Showed as** 1 of 163 nodes kept after a restored tree had lost one manifest. Reading showed the same for any manifest that had gone back to before a takeover.
- **Cause.** A manifest was not rebuilt if the folder had both slots and runs, since format 4 collected slots with no watermark. Epochs that only receipts named were always given up.
- **Fix.** It is rebuilt if the folder has all its slots, and no run is from format 4. A recovery adds the later epochs to an older manifest, as far as their receipts and logs go. It refuses to cut a partition that has runs and no manifest.
- **Cost.** None.
- **Tests.** `a_restored_tree_that_has_been_merged_once_gets_its_lost_manifest_back`, `a_manifest_that_is_lost_or_has_gone_back_costs_no_append`; the script `recovery/recover_gives_up_merged_nodes_of_a_restored_tree`.
- **A changed check.** The seeds whose store goes back demanded that a tree was `corrupt` exactly if its recovery gave something up. In seed 3000000000028 the recovery now adds the missing epoch and gives up nothing. The check now demands `corrupt` exactly if it did either.
