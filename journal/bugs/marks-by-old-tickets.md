# Five more ways in which a mark missed its crashes

**Found by** a tester of the fixes, a model. Each script in `triage/` is the test, and in each the gate passed.

| script | cause | fix |
|---|---|---|
| `old_ticket_of_one_part_hides_the_others_return` | A mark was on the whole bug if any of its sets of rules said so | All must |
| `withdrawal_by_an_old_ticket_does_nothing` | It replaced no mark on the present signature | It replaces each `known` on its heirs |
| `mark_of_0_8_0_ignores_its_later_rule` | 0.8.0 did not store a mark's rules, and only the last list was tried | A `fixed` also gets the list without each of its last `mask` and `only` rules |
| `pruned_kind_spreads_known_to_a_new_bug` | One removed kind made the marked tree count as gone | Its other kinds are read |
| `pruned_kind_hides_a_return_in_the_baselines_project` | The gate's second question left out the baseline, and so its marks | It fails for any such bug that the baseline's project has as fixed |

**What is left.** A mark of 0.8.0 is not followed through a `keep` rule that 0.8.0 added later, or a rule that it removed. Guessing there would make the other parts of a marked bug return at the upgrade. [It was done later.](old-mark-misses-other-rules.md) The last fix goes by signatures alone.
