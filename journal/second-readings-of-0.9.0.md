# Second readings of 0.9.0

A tester, a model, read every change to an existing test or checker from 7ea7cc30 to db6b0576. It had written none of them. It judged by reading, and ran no story.

| test or checker | change | verdict |
|---|---|---|
| The seeds' "the policy is held for no reason" | Excused if a first node has no seat after 1.5 s | **Weaker** at first, since a late product excused itself. It now needs an incident in that time, as asked. That is still one excuse more |
| `members_do_not_melt_away_…` | Demands 18 again. The expected failure with 80 timings is gone | Stricter in its demand, **weaker** in its timings. It runs two, and 42 were tried. All 80 should pass once with the final coordinator |
| `growth_before_recover_meets_lost_partitions`, `growth_revives_partitions_that_a_failover_lost` | No merge comes before the failover. The first also demands growth after `recover` | **Weaker** in workload. They should keep their merges, and let `recover` fail only if it names a lost file. A lost merge is an expected failure elsewhere |
| `unrelated_keep_rule_makes_pruned_bugs_new`, one row in `marks.rs` | The gate must fail in doubt, where it had to pass | **Weaker.** Both demands cannot hold, so the old one should be an expected failure. A draft, `unrelated_keep_rule_fails_the_gate`, does that, but had not landed |
| `collector_deletes_the_original_of_two_lost_prunings` | The collector comes before `recover` | **Weaker:** one order, and no proof of a collection. A draft with both orders and a wait for a deletion is as strict, but had not landed |
| `formats/ties.rs` | The descriptor goes back too | **Weaker** at first. A further test has the old input again, so it is as strict |
| The stories of a takeover's looks | They count listings | Stricter |
| `a_lost_roster_witness_…`, `a_tree_that_fills_its_owners_link_…`, `a_trunk_that_was_sent_before_…` | No stop is excused; eight timings; a second case | Stricter |
| `one_damaged_tree_hides_…`, `backup_overlooks_a_pruned_trees_damaged_names`, `mark_by_a_removed_rule_…` | Further demands | Stricter |
| `a_logs_prefix_changes_no_text_of_a_trace`, one row of `alike.txt` | More traces; an exact text that names one more failure | As strict |
| Four scripts of drops; stories in `histories.rs` and `takeovers.rs`; `rig_stripes.py` | Shared code | As strict |
| `test_the_mark_outlasts_its_filter_…` | It waits for the strip. A new test forces the shrinking that a late strip causes | As strict, with that test |
| The simulated store | It can garble a listing | As strict |
| Scripts and tests that lost `# Open:` or `should_panic` | They must pass now | Stricter |

## What became of the weaker ones

- `members_do_not_melt_away_…` has passed all 80 timings with the final coordinator. The fewest members were 18. CI runs two.
- The two scripts of growth have their merges again. `recover` may fail there only for a lost merged file, and that tree is then left out. The last tester judged `growth_revives…` weaker than at 7ea7cc30, since it could leave out every tree. It now demands that some remain, and all in its control. It is still weaker by those that it leaves out.
- Both drafts have landed.
