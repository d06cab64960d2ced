# A later rule took the kind and the kept parts from a pruned bug

**Found by** a tester of triage, a model: `triage/only_rule_strips_a_pruned_bug`, which is also the test.

**How it showed.** After an `only` rule, a pruned `timeout` had the text of a `crash`. The gate failed the old bug, and passed a new one.

**Cause.** Later rules were applied to the whole stored text, with the ` (kind)` and ` [kept]` that no body had.

**Fix.** Both are set aside and put back. A kept part is known by its rule, which must match all of it.

**Limit.** A rule that has been removed since, or that matches only with its surroundings, does not find its part again.
