# A change of rules orphaned marks, and the gate passed a return

**Found by:** a tester of triage, a model.

**How it showed.** After any rule that touched a returned bug, the gate exited with 0 (`new_rule_turns_a_failing_gate_green`). A baseline's marks did not count under other rules (`baselines_marks_do_not_count_if_it_has_rules`). A rule that matched nothing renamed a pruned tree's bugs (`unrelated_rule_renames_pruned_bugs`).

**Cause.** Marks were found only by the present signature, and stored texts were masked a second time.

**Fix.** [Marks follow their crashes](../marks-that-follow.md). A pruned bug takes the name of its remaining crashes, and otherwise gets only the rules that are new.

**Cost.** One more masking of each crash for each earlier set of rules that has a mark.

**Test.** The stories in `marks.rs`, those scripts, and `upgrade_renames_marked_bugs`, which needs a build of 0.8.0.
