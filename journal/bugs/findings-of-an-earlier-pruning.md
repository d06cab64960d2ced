# An earlier pruning's findings passed for sound

**Found by** a tester, a model, with `findings_of_another_pruning_pass_for_sound`. The next backup then replaced the last right copy.

**Cause.** The findings do not say which pruning made them.

**Fix.** Findings that lack the bugs of crashes which the last pruning has thinned are damage to `verify`, and replace no copy in a backup. That needs no new format. It does not notice an earlier pruning's findings that differ only in other kinds, or in their rules.

**Test.** `pruned_answers::findings_of_an_earlier_pruning_are_damage_and_replace_no_backups_copy`.
