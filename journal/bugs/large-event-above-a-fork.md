# A large event above a fork was copied for each branch

**Found by** the tester of the write path, a model, in 0.4.0.

**It showed** with a root of 4 MiB and 200 branches of 200 small nodes. Every compact node that took the job panicked ("it was just encoded"), and again
after each restart. With 300 branches and `--memory 512MiB`, the node took 2.4 GiB.

**The cause** had three parts. A prefix was shared only if it had 32 nodes, whatever their bytes. Each depth of a fork made a prefix of its own. And a block's
visit made all the copies of a node before anything looked at the room.

**The fix.** `Forks` weighs a prefix in bytes too, and two branches are enough for 1 MiB. The longest shared prefix is copied first, and a branch that leaves
it earlier uses the start of that copy, which rows could already express. An upper level no longer copies a copy that has over 1 MiB of large events. A visit
decodes each node once, and counts each copy before it makes it. [Counting decoded bytes](../jobs-count-decoded-bytes.md) has the rest.

**The cost.** A branch that leaves a shared prefix early reads all of that copy. A path with large events takes more reads for all events, since its copies stay apart.

**What is left.** Sharing is within one job. Branches that reach the levels in different jobs each have a copy of the span above their fork. That takes
storage, and no memory.

**Tests.** `a_large_root_is_copied_once_for_all_its_branches` and `large_nodes_are_not_copied_for_the_branches_at_every_depth_below_them` in
`crates/sim/tests/large_events.rs` both fail on the old builder. The scripts `large_node_above_a_fork_kills_compact_nodes` and `large_node_above_a_fork_memory`
pass, the second at 68 MiB. A chain of 60 events of 4 MiB with 8 branches at each depth took 154 MiB of `--memory 256MiB`, and its spans held the chain once.

**On the way.** The story first demanded that a path of three branches read a span. It need not, and the check was dropped for the count of bytes.

`a_path_reads_the_keys_that_it_returns_and_they_add_no_round` then failed, and the first guess was that the copies had moved. But it compared two single
readings, and the same query on the same files counts a round more or less from one cold start to the next. On the old builder 4 of its 48 comparisons failed
over 24 seeds. It now compares the means of 40 readings.
