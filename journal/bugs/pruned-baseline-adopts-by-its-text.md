# A baseline without crashes adopted new bugs

**Found by:** testers of triage, models. Two of the three cases were only suspected, and showed at once.

| case | cause | fix | test |
|---|---|---|---|
| The baseline had HTTP 503. After `--keep 'HTTP 5\d\d'`, a new 404 was `ongoing` | A crash that the rule does not match keeps the old signature | It is new if the rule matches another crash with that text, or if the text has the rule's words | `marks::a_pruned_bug_that_a_later_rule_may_have_renamed_adopts_no_other_part` |
| 0.8.0 had pruned an abort under libFuzzer, and any other was `ongoing` | One heir was taken for a renaming | Not if each text has words that the other lacks, since the old steps then read another line or frame. A marked bug is still renamed | the script `baseline_pruned_by_0_8_0_adopts_a_new_bug` |
| A pruned bug of 409s showed the `fixed` of the part 503 | It inherited the mark in order to show returns | It still shows those, but gets no status | `marks::a_mark_on_a_part_gives_a_pruned_bug_no_status_but_shows_its_return` |

**Cost.** Such bugs are new until the baseline is a later tree, even if they are the old ones.

**What was left,** until [the gate learned to doubt](gate-passes-in-doubt.md). The bodies are gone, so the first two rules go by signs and not by proof. A rule that matched only a line outside the text looks like an unrelated one (`pruned_baseline_adopts_a_part_by_a_later_line`).
And a text that a release has only made longer, as by a function, is taken for the same bug. The exact answer to both is to call every pruned bug new after any `keep` rule or upgrade, which `upgrade_renames_marked_bugs` forbids for the second.

**The fix caused a bug,** which a tester, a model, found: `unrelated_keep_rule_makes_pruned_bugs_new`. A rule without words counted for every bug, and `rc` was found in `src`. Now only whole words count, so a rule without any belongs to what is left.
