# A full store refused every drop

**Found by** a tester, a model, with `writers_eat_the_ballast_of_a_drop`. That a store far past its limit did so too was known.

**Cause.** The record of a drop needed room, and only the ballast could make any. Writers took that first.

**Fix.** The [punch card](../punch-card.md) records the drop by deletes. A drop also frees the tree's merged slots now, which `--replica-lag` would keep, and all its files in one pass.

**Cost.** See that page.

**Test.** In `full_store.rs`: `a_drop_frees_a_store_that_is_further_past_its_limit_than_the_ballast`, `a_drop_that_was_never_written_outlives_every_node_and_harms_no_other_tree` and `a_change_that_is_confirmed_before_the_card_is_punched_keeps_the_tree_whole`.
