# `causes` differed for trees that differed only in their ids

**Found by** a tester, a model, who ran the demo twice. Python's `test_two_bugs_with_one_message…` had been loosened for it.

**Cause.** The samples were the nodes with the lowest hashes of their ids, a run's end was found by following ids, and faults were told apart by 32 bits of such a hash.

**Fix.** [Samples go by the tree's shape](../samples-by-shape.md), up to 4 million nodes.

**Tests.** `causes::trees_that_differ_only_in_their_ids_have_the_same_causes`; that Python test, which is strict again; and the tutorial's, which now compares all the output that the page shows.

**Still open** for larger trees, which needs a stored hash of each path. The script `causes_of_large_trees_vary_with_ids` shows it with 250,000 runs.
