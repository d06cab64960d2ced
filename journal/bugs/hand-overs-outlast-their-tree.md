# Hand-overs hung, panicked, or kept their own parents out

The first two were found by a tester of retention, and the others by a tester of the server's door. Both are models.

| script | how it showed | cause | fix | test |
|---|---|---|---|---|
| `retention/close_does_not_release_waiting_hand_overs` | It waited 19 s after a close or drop, and got 503 | Only its stream woke it | It looks twice a second whether its epoch has ended, and then asks again | `hand_overs::a_close_or_a_drop_answers_the_hand_overs_that_wait` |
| `retention/hand_over_to_a_pruned_tree_panics` | A panic, and 503 for `closed` | `PackedBlock::of` cannot take gaps | It gives `None` for them | the script, and `hand_overs::a_pruned_tree_refuses_a_hand_over_below_a_kept_node` |
| `door/hand_over_with_foreign_parents_hangs` | No answer in 45 s | One read of the descriptor for each of 5,000 parents | One read for all | `hand_overs::many_parents_of_another_tree_are_unknown_at_once_too` |
| `door/waiting_hand_overs_keep_appends_out` | 2,200 that waited had every forwarded append refused | Each holds one of the calls to its owner | Together they get half of one owner's share. The others only look, and get `parent_pending` | the script |

**Cost.** With 20,000 open files, about 900 hand-overs of a node can wait at other owners, and further ones poll.
