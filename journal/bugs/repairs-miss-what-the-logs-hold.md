# Two repairs missed what the logs held

**Found by** models that tested 0.10.0.

| how it showed | cause | fix | test |
|---|---|---|---|
| An owner crashed twice in its first commit, and the manifest was then lost. The tree stayed `corrupt` | An epoch was known only by its first piece, so one with only an opening broke the chain | A row of openings with consecutive numbers leaves no room for a piece, and is put in | `a_lost_manifest_is_written_again_past_any_epochs_that_have_only_their_openings` |
| A restored tree's first merged file was lost, and not made again | Only the nodes' logs were searched, and a restore puts its pieces into the partition's folder | The folder is read too | `a_repair_makes_a_restored_trees_first_run_again` |

Neither fix costs a healthy cluster anything.
