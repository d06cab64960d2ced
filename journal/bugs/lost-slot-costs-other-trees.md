# A lost slot cost trees that had nothing in it

**Found by.** Testers of the log and of recovery, both models.

**How it showed.** With both copies of one tree's slot lost, another tree was `corrupt`, and `recover` gave up 10 of its 12 nodes. The same happened behind a lost slot that was already merged.

**Cause.** A reader stopped at any slot that it could not read.

**Fix.** It goes on, and forgets the gap once the partition's next piece has the next number, or if the gap is the anchor. The check that a view is still stored would then have stopped the node for the same slot, so it now looks for the view's own pieces.

**What is left.** A tree with no later piece in that log cannot prove that the slot held none. It is `corrupt` until `recover`, which gives up nothing of it.

**Tests.** `shared_logs::a_tree_with_nothing_in_the_lost_slots_goes_on`; scripts `log/lost_slot_costs_another_tree_its_appends` and `recovery/recover_gives_up_appends_behind_a_merged_slot`.
