# A store's wrong clock ends every node

**Found by** a tester of owners, a model. Script: `owners/one_stores_wrong_clock_ends_every_node`.

**How it showed.** With the first of two stores eight days ahead, each node that started deleted every witness in the other. All nodes exited with "has lost a write".

**Cause.** `delete_ended` held the times of all stores against that of the node's own witness in the first.

**Fix.** Times are compared only within a store. A node counts as ended only if all its witnesses are a week old and it has no seat. The script's own idea, to compare within each store, was not enough: a clock that leaps makes the running members' witnesses in that same store look old.

**Cost.** One read of the roster, when there is something to delete.

**Tests.** `a_node_that_starts_after_a_leap_of_the_stores_clocks_ends_no_member` and `a_node_that_starts_compares_no_times_of_different_stores`. Both failed before.
The second first held the new node's listing. Once a start needed a listing of its own, that hung the story, so it now ages the witnesses before the node starts.
