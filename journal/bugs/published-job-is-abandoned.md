# A job that had been published was abandoned, and lost its spans

- **Found by** reading the change that looks for a job's files before it is published, and shown in the simulation.
- **Showed as** span files that were deleted while rows named them. No answer was wrong. A partition's files were safe, as each delete first asks the manifest.
- **Cause.** A swap that ended in `corrupt` abandoned every finished job. But its write may have landed with the reply lost, and the garbled read have come after that.
- **Fix.** Such a job is abandoned only if its claim still stands.
- **Cost.** None.
- **Test.** `a_job_that_was_published_keeps_its_spans_when_its_swap_ends_in_garbled_reads`.
