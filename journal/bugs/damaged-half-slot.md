# One damaged copy of an unacknowledged slot made its log's trees `corrupt`

- **Found by** a tester of the core, a model.
- **Showed as** `corrupt` for every tree in the log, after a kill between a slot's copies and one flipped bit in that copy. With the bit in the events, `verify --repair` and `recover` called the other trees sound, so nothing mended them.
- **Cause.** A damaged directory counted as a slot. Damaged events failed the second copy that a node must write before it finds the log's end, which commands skip.
- **Fix.** If a whole record ends before such a slot, and no later one vouches for it, the log ends there. Whoever ends the log fences the other two keys, and the slot counts if its writer wins either. Without that proof it counts, and is not copied, so only the trees with a damaged piece need `recover`.
- **Not chosen.** To copy the damaged bytes. A stalled writer would take them for its own second copy, and acknowledge.
- **Left.** With several stores [no record is whole](record-goes-back-without-its-slots.md). A damaged directory there still makes the log's trees `corrupt` until `recover`. `a_half_slot_that_is_damaged_costs_nothing_on_several_stores` is expected to fail.
- **Tests.** `last_slots::a_half_slot_that_is_damaged_costs_nothing`, `a_half_slot_that_is_damaged_under_its_writer_is_kept_if_it_is_acknowledged`; the scripts `log/damaged_half_slot_corrupts_its_neighbours` and `log/damaged_half_slot_leaves_a_tree_with_no_remedy`.
- **Open too.** On several stores the same holds for a fence of which two keys were written (`log/damaged_copy_of_an_unfinished_fence`). The last tester, a model, met it under load.
