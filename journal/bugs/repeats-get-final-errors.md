# A repeated pruning or drop got a final error

**Found by** a tester, a model, with `repeated_pruning_or_drop_is_refused`.

**Cause.** The checks for an unknown kind and for an absent tree came before the look for a repeat.

**Fix.** Both look for the repeat first.

**Test.** `late_changes::a_pruning_whose_sample_kept_nothing_and_a_drop_can_be_repeated`.
