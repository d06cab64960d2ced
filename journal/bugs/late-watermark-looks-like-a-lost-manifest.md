# A late watermark looked like a lost manifest

- **Found by** the simulation's seed 3000006000766.
- **Showed as** `corrupt`, with "manifest is missing", in a sound partition, after the store had gone back to before its first commit.
- **Cause.** A merge's files and a collector's first write of the watermark reached the copy. Data files with no manifest pass as late writes only if nothing was collected, and any watermark counted as a sign of that.
- **Fix.** A watermark that only announces a version is no such sign: nothing is deleted until its `least` has risen. One that is listed and cannot be found still counts.
- **Cost.** One read, where there are data files and neither a manifest nor a first commit.
- **Test.** `a_file_and_a_watermark_that_reach_a_copy_from_before_the_first_commit_are_no_damage`.
