# The collector deleted the original of a pruned copy that a failover had lost

**Found by** a tester of several stores, a model: `retention/collector_deletes_the_original_of_a_lost_pruning`, which is also the test.

**How it showed.** One of two stores went back by seconds across a pruning. The descriptor in the other named the pruned copy, which was `corrupt` or empty. The original was whole, and was deleted after `--replica-lag`.

**Cause.** The grace was meant for a store that goes back whole, and takes the descriptor with it. Nothing looked at the copy again.

**Fix.** After the grace, the collector compares the copy's manifests with the original's, and lists its files and findings. While any is missing, the original stays.
`recover` then makes the original the tree again, if that passes the same check, and marks the pruning as failed.
The collector does not undo it itself: an absent object may come back, and a confirmed pruning would be gone for nothing.

**Wrong first.** It also applied to a single store, where `recovery/dry_run_overlooks_a_lost_file` failed: the dry run names the copy's damage and exits with 1, while the recovery mends it. With several stores that is still so, beside the line "would undo its last pruning".

**Cost.** With several stores, a pruning costs a listing and five reads more for each partition.

**What is left.** If both lack objects, both stay until the tree is dropped, and nothing puts them together. A damaged file is not noticed, since none is read.
