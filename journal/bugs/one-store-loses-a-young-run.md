# Children of a merge that one of several stores had lost stayed `corrupt`

**Found by.** A tester of the fixes to the log, a model, [before 0.7.0](owner-writes-on-behind-one-stores-lost-merge.md). The shared log brought it back, as N9.

**How it showed.** One store went back by 2 s and lost a merge's file, while another kept the manifest. Children were acknowledged, and their paths were `corrupt` until an operator ran a repair. After `--replica-lag` the nodes would have been gone.

**Cause.** No witness shows so short a loss, and nothing looked for the file again.

**Fix.** The parents are not lost, since the merge's inputs are still stored. So the merging node looks for its files each second for 5 s, and makes them again (`compact/young_runs.rs`). The child is still acknowledged, and rightly.

**Cost.** With several stores, five reads of one byte for each file of a run.

**Not chosen.** 0.7.0 refused the child: each commit read its manifest, every store's witness and the new files. That grows with trees and stores, and still leaves the parents `corrupt`. To publish a merge only after 5 s would bound each partition's rate, since its merges run in turn.

**What stays.** A path can get `corrupt` for that second. If the merging node ends within it, or the loss is long enough to stop the nodes, the file needs `verify --repair`. A table's files are not watched.
No design refuses every append below a lost file. Any file can be lost at any time with no other trace, so a commit would have to read each file on its nodes' paths, and one could still go just after that read.

**Tests.** `strangers::a_childs_path_is_whole_although_one_store_has_lost_the_merge_of_its_parent`, which replaces `no_child_is_acknowledged_once_one_store_has_lost_its_parents_file`; the script `stored/owner_writes_on_behind_one_stores_lost_merge`, with 0.7.0's verdict again.
