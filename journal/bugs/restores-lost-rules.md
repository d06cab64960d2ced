# A restore lost rules, or brought old ones back

**Found by:** testers of recovery and of tokens, each, a model.

**How it showed.** `restore --all` took a dropped tree's older rules (`restore_all_brings_back_old_rules`), and a second team's were left out (`restore_leaves_out_a_teams_rules`). One lost object emptied a backup's project (`restore_passes_over_a_lost_project_record`), and `verify` passed a damaged one (`verify_misses_a_damaged_project_record`).

**Cause.** Rules had no time, so the first restored won. The backup had one copy, and `verify` read none.

**Fix.** Rules and their removals have times, and merge by them. Backups store the record twice, by the same code as the store. `verify` checks both copies, and `--repair` writes one from the other. Rules in backups of 0.8.0 have no time, so they go only to scopes for which 0.8.0 had no list. Going by the entries instead brought back an emptied list (`backup_of_0_8_0_restores_the_wrong_rules`).

**Cost.** None.

**Test.** `copies_of_any_age_merge_to_the_latest_rules`, and the scripts.
