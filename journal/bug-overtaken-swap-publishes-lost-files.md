# A swap that a failover overtakes publishes files that the copy lacks (open)

- **Found by** a model, in 1 of 120 simulated failovers by up to 0.3 s. The promises had excepted it, with no test.
- **Shows as** a manifest that names a missing file, so the tree is `corrupt`. By the code, the slots that hold those nodes are then collected after `--replica-lag`, and the nodes are lost.
- **Cause.** [The look for a job's files](bug-job-publishes-lost-files.md) comes before the swap, and a copy that has the claim has the very version that the swap replaces.
- **Tried.** With a replica, each job of a partition ends with a swap that only skips a job's number. The swap that publishes then replaces a version that is younger than the uploads, and fails in such a copy.
  It costs a read, a write and their two rounds for each job. The story below passed with it, with either swap overtaken.
- **A wrong suspicion.** `many_small_trees_…` and `a_node_that_is_slow_from_its_load_…` failed in a build that also had unfinished changes to the collector. Both pass with that fix alone.
- **Why that is not in.** It is too weak. If other nodes go on in the copy, the refused swap finds a later version, [trusts its earlier look](bug-slow-look-starves-a-job.md), and publishes the files. A story showed that in 4 of 4 timings.
- **Tried next.** The job's last swap flips a bit of its claim's token instead, and a look holds only while the token is the same. All 420 stories and the seeds passed with it, but it was too late to go in.
  It leaves one case: a slow second copy of that write lands in the copy, just before the swap that publishes.
- **Test.** `a_swap_that_a_restore_overtakes_publishes_no_file_that_the_copy_lacks`, which is expected to fail.
