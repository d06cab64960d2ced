# A tree's first streams share one partition

**Found by** a tester of owners, a model: `owners/first_streams_share_one_partition`.

**Cause.** Each node counted only the streams that it was asked for. Behind a load balancer, each saw a first one.

**Fix.** While first streams should get their own partitions, a node asks one ingest node to place them, which it finds by the tree's hash. It asks at most as often as a new tree can have partitions. With no answer in 2 s it places the stream itself.

**Cost.** One more call for each such stream, and a read of the descriptor if the tree has grown. A crowded cluster makes none.

**Test.** `many_trees::a_trees_first_streams_get_a_partition_each_through_any_nodes`, where all eight had partition 0.
