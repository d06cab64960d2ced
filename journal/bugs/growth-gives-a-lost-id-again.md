# A partition that changed owners by growth gave a lost id out again

- **Found by** a tester, a model, from what [the fix for moves](moved-partition-gives-an-id-again.md) had left: `owners/growth_after_a_failover_gives_an_id_again`.
- **Showed as** a node that was acknowledged below another writer's root, after a failover of one second.
- **Cause.** Owners draw their first id from a hash of the members and the moves. Growth changes a partition's owner, and neither of those.
- **Fix.** Only the partition's first choice among the owners, which does not depend on the number of partitions, uses the shared hash. Any other adds its own id. So no two owners of one partition draw alike.
- **Not chosen.** To do that only in trees that have grown: a descriptor does not say whether it has. To keep the sequence number shared: an owner that counts up through its streams would then reach the lost ids exactly.
- **Cost.** Where the even spread of a tree gives a partition to another owner than its first choice, links between its streams and other partitions' are about four bytes longer, by [the earlier figures](../ids.md). That is an estimated fifth to half of the partitions of a tree that has several. The effect on stored bytes was not measured.
- **Tests.** The script, and `a_tree_that_grows_just_after_a_failover_gives_no_lost_id_out_again`, which was expected to fail.
