# A slow query node kept a third of the queriers

**Found** by a model, in the records of runs on separate machines.

**How it showed.** The one query machine that had lost most of its cores had over 95% of the slowest paths.

**Cause.** A client left its URL only when that failed or refused.

**Fix.** Both clients predict a path's time at each of their URLs. [A slow query node only does less](../slow-query-nodes.md) has the options and the numbers.

**Tests.** `a_slow_node_gets_so_few_paths_that_they_take_about_as_long_as_at_the_others` in the Rust client, and `python/tests/test_slow_nodes.py`.

**Cost.** The healthy nodes' paths take longer, since those nodes have more queriers.
