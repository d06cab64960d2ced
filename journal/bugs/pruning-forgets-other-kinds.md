# A pruning forgot the bugs of other kinds, and named removed nodes

**Found.** A tester of retention, a model, pruned a campaign whose crashes are of the kind `panic`, and lost its bugs and causes. After `--sample crash=10%`, 45 of 48 bugs named a removed node as their shortest reproduction.
Scripts: `retention/pruning_forgets_bugs_of_other_kinds`, `retention/pruning_forgets_causes_of_other_kinds`, `retention/shallowest_of_a_pruned_bug_is_removed`.

**Cause.** Findings were stored only for `crash`, and given out as stored.

**Fix.** They are stored by kind, for each kind that the pruning names. Summaries add up, so any set of those kinds can be asked for. The nodes come from a count of what is left, so trees that 0.8.0 pruned gain too. A cause's removed example is null.

**Rejected.** Keeping those nodes. It needs no null, but a pruning would keep more than it was asked to, and a dry run would have to find all causes.

**Cost.** Up to 32 more searches for causes for each named kind. `example` may be null, which clients of 0.8.0 cannot read. A kind other than `crash` that is too large for triage is left out with a warning, or `--sample pass=1%` would fail on large trees.

**Test.** `pruned_answers::the_bugs_and_causes_of_a_named_kind_outlive_prunings_and_name_only_kept_nodes`. The simulation and `chaos` had demanded the removed nodes, and now demand kept ones.
