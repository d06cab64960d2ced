# A drop on a full store made `verify` call another tree damaged

**Found by** a tester, a model, with `drop_on_a_full_store_damages_other_trees`.

**Cause.** The drop deletes the second copies of its slots. `verify` demanded two of every slot that a live tree's reader passes.

**Fix.** `verify` accepts one copy of a slot that holds only dropped trees. Sparing those copies instead would let one small live tree keep a store full.

**Cost.** Until the live tree is merged past such a slot, its reader depends on one copy of that slot's directory, as before.

**Test.** `full_store::a_drop_that_was_never_written_outlives_every_node_and_harms_no_other_tree`.
