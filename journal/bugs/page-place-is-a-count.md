# A place in a growing list is lost

**Found by:** a tester who used the page as an engineer would, a model.

**How it showed.** Back, or a shared link, showed the top of the list with other rows.

**Cause.** The address held a count of rows, and other writers' nodes came before the place. A group was named by its shallowest node, which changes.

**Fix.** The last eight views of the history keep what they have read, so Back shows the same rows. A link loads until it reaches its ids, and leaves out the earliest rows if there are over 10,000. A group is named by a digest.

A link does not pin a snapshot: a cursor in the address would make a reload show old data. So it opens at the same row, among today's nodes.

**Cost.** Memory for the kept rows. An older link to a place among groups opens at the top.

**Test.** `test_a_place_outlasts_the_nodes_that_come_before_it`, `test_a_place_among_groups_outlasts_a_new_order`.
