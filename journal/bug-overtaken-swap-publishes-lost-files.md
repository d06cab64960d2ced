# A swap that a failover overtakes publishes files that the copy lacks (open)

- **Found by** a model, in 1 of 120 simulated failovers by up to 0.3 s. The promises had excepted it, with no test.
- **Shows as** a manifest that names a missing file, so the tree is `corrupt`. By the code, the slots that hold those nodes are then collected after `--replica-lag`, and the nodes are lost.
- **Cause.** [The look for a job's files](bug-job-publishes-lost-files.md) comes before the swap, and a copy that has the claim has the very version that the swap replaces.
- **Tried.** With a replica, each job of a partition ends with a swap that only skips a job's number. The swap that publishes then replaces a version that is younger than the uploads, and fails in such a copy.
  It costs a read, a write and their two rounds for each job. The story below passed with it, with either swap overtaken.
- **Why that is not in.** Two other stories failed in that run: `many_small_trees_wait_for_a_compact_node_quietly_and_then_settle` and `a_node_that_is_slow_from_its_load_keeps_it_unless_the_others_have_room`.
  The build also had unfinished changes to the collector, and there was no time to tell which had caused them.
- **Test.** `a_swap_that_a_restore_overtakes_publishes_no_file_that_the_copy_lacks`, which is expected to fail.
