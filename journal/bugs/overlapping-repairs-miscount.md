# Overlapping repairs left a wrong count of files

- **Found by** a developer, a model.
- **Showed as** a count of files that differed from what the store held.
- **Cause.** Each repair took the same lost file of spans off the manifest's count.
- **Fix.** Repairs of lost files take turns, and each looks again in its turn whether the span is still lost. A file goes with its first span. I tried its last, so that a repair which begins between two jobs of another would agree. Then the file was never taken off. So that narrow case can still count one file twice.
- **Cost.** After a killed repair, the next may wait a minute for its claim.
- **Test.** `overlapping_repairs_leave_the_count_of_files_right`.
