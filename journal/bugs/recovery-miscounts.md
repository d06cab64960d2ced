# A recovery and its dry run gave wrong numbers

- **Found by** a tester of recovery, a model.
- **Showed as** "0 nodes were readable" where 1,000 were, and a dry run that would "give up all appends" where the recovery gave up none.
- **Cause.** The count came from a view, which ends at the gap. The dry run did not rebuild a lost manifest.
- **Fix.** One walk over the logs counts the pieces and sets them aside. A dry run mends manifests in memory.
- **Cost.** A dry run reads the pieces behind a gap.
- **Tests.** `assert_gives_up` in the stories of `careful_recoveries`; the scripts `recovery/recover_reports_no_readable_nodes` and `recovery/dry_run_differs_from_the_recovery`. `a_recovery_gives_up_the_descendants_in_other_logs_and_nothing_before_them` had asserted the wrong 0, and now asserts 1.
- **Afterwards** each object of a small store, its backup and its restored copy was lost and then damaged, in 180 cases on the real programs. All counts agreed, but a dry run exited with 0 beside a lost file. It now checks the files too (`recovery/dry_run_overlooks_a_lost_file`).
