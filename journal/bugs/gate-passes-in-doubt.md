# The gate passed bugs that it could not judge

**Found by** testers and developers of triage, models. The second case was only suspected, and showed at once.

| case | test |
|---|---|
| The baseline's crashes were pruned, and a later `keep` rule matched a line outside their text | `triage/pruned_baseline_adopts_a_part_by_a_later_line` |
| 0.8.0 had pruned a failure in `wal.load` as one in `load`, and one in `snapshot.load` was taken for it | `triage/baseline_pruned_by_0_8_0_adopts_a_longer_text` |
| A `fixed` of 0.8.0 was made under a rule that was then removed, and its tree was dropped | `triage/mark_by_a_removed_rule_ends_with_its_tree` |
| A second pruning stored the old texts as if a later rule had made them | `triage/second_pruning_hides_a_doubt` |
| A later `only` rule found words that the pruned text lacks | `triage/only_rule_lets_a_pruned_bug_adopt_another` |

**Cause.** What would decide is gone: the bodies, or the rule. [Earlier](pruned-baseline-adopts-by-its-text.md) [fixes](old-mark-misses-other-rules.md) went by signs, and passed the bug where there was none.

**Fix.** Such a bug stays `ongoing`, but gets a `doubt` that says why, and counts in `new_bugs`. So every client's gate fails without having to learn the field. A status ends the doubt.

A second pruning stores the doubt with the renamings, as heirs of one reserved signature.
At first it grouped all kinds by the first pruning's rules instead. A tester, a model, showed that this joined for good the bugs of a kind whose bodies were all there (`triage/second_pruning_joins_bugs`).

Most projects never removed a rule. A record of 0.8.0 proves that if its version equals the number of its lists and marks, since each write made one. Its marks then raise no doubt.

**A test was wrong.** `unrelated_keep_rule_makes_pruned_bugs_new` wanted the gate to pass after `--keep 'E\d{4}'`. The store holds the same bytes whether or not that rule matched the pruned bodies, so no program can pass there and fail where it must.
It now wants the trend `ongoing`, the reason, and a pass once the bugs are marked. One row of the story `a_pruned_bug_that_a_later_rule_may_have_renamed_adopts_no_other_part` changed likewise.

**Not taken.** Storing one body for each pruned bug would prove most of them old. It needs a new format, keeps data that its owner has asked to remove, and does nothing for trees of 0.8.0.

**Cost.** False alarms, for unmarked bugs only: against a baseline without their crashes, after a `keep` rule or the upgrade; and in a project that changed its rules or a mark under 0.8.0, for each old `fixed` whose tree is gone, until that is marked again.
A tester, a model, showed how plain the second is (`triage/upgrade_fails_every_nightly_gate`, expected to fail): a second mark leaves the same bytes as a rule that was added and removed. The advice was to withdraw the mark, which forgot the fix.

**What is left.** A text that both releases give to tonight's crash raises no doubt, although the pruned crashes might have got another (`triage/baseline_pruned_by_0_8_0_adopts_its_former_text`, expected to fail). To doubt that too is one condition less, but then no unmarked bug of such a tree would survive the upgrade. A bug that is marked `known` still adopts a longer text, since the upgrade must make no marked bug new.

**Open too.** A bug that is marked `known` gets no doubt, so it still adopts a longer text (`known_bug_pruned_by_0_8_0_adopts_a_longer_text`). A doubt there would fail the gate for every known bug whose text the upgrade has changed. No fix was tried.
