# A cluster has one store

## The problem

Up to 0.9.0 a cluster could stripe its objects over several endpoints. Each of them could fail over to an older copy alone, and leave a state that had never existed: a manifest without its files, a log without its record, a pruned copy without its objects.

Each release patched the cases that testers had found, and each patch was followed by a new case. 0.9.0 ended with five open bugs, two limits and three suspicions of this kind. Two of the bugs lose acknowledged appends silently, although `recover` runs before any node.

The cause is not a missing check. Suppose that one store holds everything that shows a takeover, and goes back. The other stores then hold pieces of an epoch that no manifest names. An epoch that a recovery has given up leaves the same bytes. Telling them apart needs a record in every store for every change, which is replication, and that is the store's job.

## The options

| option | result |
|---|---|
| Go on patching | The last patch, a search of all logs, had two holes of its own, and added nodes to closed trees |
| Refuse to serve until `recover` has run | It cures only the closed tree. The two silent losses happen after `recover` |
| Delete striping altogether | The runs at scale need it, since one stand-in is one machine |
| **One store, and striping only over stand-ins** | Chosen. S3 needs no striping, and MinIO pools its own drives. It withdraws a feature, and fixes none of those bugs |

A stand-in is known by its answer to `GET /_standin`. An option such as `--allow-striping` would have been simpler, but an operator whose cluster no longer starts would just add it. No bucket's name begins with an underscore, so a real store refuses the call. A 5xx or no answer proves nothing, so the node waits.

`backup` and a plain `verify` still read any striped stores, since that is the way out. `recover` refuses them, because it has lost the search that 0.9.0's has, and would say that all is well.

## What was deleted

The rule: code went only if it did nothing on one store, and a backup did not run it. Each of these began with a test of the number of stores, or was reached only through one that did.

| deleted | what it did | why one store does not need it |
|---|---|---|
| `log/search.rs` | Read every slot's directory for epochs that no manifest names | It returned nothing for one store. There a manifest and its logs go back together, and a manifest that goes back alone is shown by its receipts |
| The second half of `add_epochs_from_logs` | Added those epochs | Only the search gave it any |
| `slots_that_may_begin` | Spared the reads that the search had made | With no search it was the plain listing |
| `compact/young_runs.rs`, `Slot::unread` | Looked for a merge's files for 5 s, and made them again | It ran only for several stores. One store that loses the file also loses the manifest that names it |
| `jobs/pruned_copy.rs`, and its calls in the collector, a full store's drop and `recover` | Kept a pruning's original while the copy lacked objects, and went back to it | `needed_originals` was empty for one store. The original still stays for `--replica-lag` |
| `lost_growth::rule_out` | Refused a growth into partitions that had objects | It returned at once for one store |

Thirteen stories and nineteen scripts went with them. Each took one of several stores back, or damaged a half-written slot or fence on several. The seeds had no such fault, and `rootline chaos` already refused rollbacks with several stores.

## What was kept

I expected more to go. These were written for several stores, but also run on one, or in the backup.

| kept | whom it protects | its test |
|---|---|---|
| The markers, and the check of witnesses' names | A node that is given one store of a striped cluster. It would serve a part of the trees as the whole, and that is the likeliest mistake in this upgrade | `a_cluster_that_is_striped_over_real_stores_can_only_move_to_one`, `log/one_of_several_stores_passes_for_the_whole` |
| On striped stores, no record proves a log's end; a backup completes a half-written slot | The backup, which could otherwise leave out acknowledged appends | `striped_backups.rs` |
| A backup accepts a tree whose pruning was undone | The backup after 0.9.0's `recover`, and one after a failover | `a_backup_takes_a_tree_whose_pruning_the_store_has_lost`, new |
| The first half of `add_epochs_from_logs`, now `rebuild_manifest_from_logs` | One store that has lost a manifest with its receipts | `recovery/recover_of_several_trees_mixes_their_nodes` |
| `lost_growth::regrow`, `refuse_if_half_dropped` | One store in which an older version of a descriptor is put back | `older_descriptors.rs`, new |
| A restored log's length in the descriptor | One store that loses those slots with the record of their end | `a_restored_tree_that_has_lost_its_slots_and_the_record_of_their_end_is_not_empty`, new |
| Making a lost run again, now in `verify/lost_runs.rs` | One store that loses a file | `a_repair_makes_a_lost_run_again_only_from_all_its_slots` |
| Ties between partitions; a member that stops ends the uptime | One store in which only some objects are put back | `ties.rs`, `nor_does_a_store_that_goes_back_but_for_its_roster` |
| A witness in each store | It is one store's own guard, with a list of length one. It also stops a test whose stand-in has restarted empty | `strangers.rs` |

The new stories replace scripts that had been the only tests of those guards.

## The move

`stored/striped_cluster_moves_to_one_store` runs the changelog's steps with the real 0.9.0 on two MinIO servers, and restores into a third. It has an open, a closed and a pruned tree, a mark, a takeover and unmerged logs. It compares counts, states, marks and the path of every crash, once for each release's backup.
