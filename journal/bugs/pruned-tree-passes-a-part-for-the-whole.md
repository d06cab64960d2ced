# A pruned tree gave short lists in silence, and forgot its kinds

**Found.** A tester of retention, a model, got 4 of a bug's 20 crashes from a search, with no mark. A removed kind was called a typo, and refused in `not_preceded_by`. A tester of triage, a model, had a kind that the tree never had refused as thinned.
Scripts: `retention/pruned_tree_gives_short_lists_in_silence`, `retention/pruned_tree_denies_its_removed_kinds`, `retention/count_of_a_kept_kind_is_refused_after_pruning`, `triage/pruned_baseline_refuses_a_kind_that_it_never_had`.

**Cause.** Only counts and outcomes asked whether the tree was thinned, and nothing recorded its earlier kinds.

**Fix.** The findings list the kinds, and `Tree::has_thinned` answers for every caller. Searches and children say `thinned`, and so do keys, exports and paths by key, which had the same defect. Refusing them would have made a sample useless.

**Cost.** One read of the findings for each node and pruned tree. A tree that 0.8.0 pruned has no list, so it calls no kind unknown. Python's `paths` ignored the header until a new tester, a model, showed it (`retention/paths_by_key_are_short_in_silence`). The Rust client's still does.

**Tests.** `pruned_answers::a_pruned_tree_remembers_its_kinds_and_marks_its_short_lists`, and the first and last scripts.
