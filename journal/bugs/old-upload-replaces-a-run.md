# A retried upload replaced a live run

**Found by** the review of the code, a model.

**How it showed.** A compact node slept through a restore with an upload to repeat. It then overwrote the only copy of 300 nodes that were acknowledged after the restore.

**Cause.** The restored manifest gave the job's number out again, and uploads were unconditional.

**Fix.** Jobs are numbered by the store's clock, and every file is created with `If-None-Match`: see [names and deletes](../names-and-deletes.md), also for the cost. A write that is refused reads the file, to recognise its own bytes.

**Test.** `an_upload_of_a_lost_job_replaces_no_file`; the script `old_upload_overwrites_new_run`.

**On the way.** Longer names took a file of pointers in `a_query_storm_is_capped_and_does_not_starve_commits` from under 256 bytes to 263, so that it was no longer cached whole, and the storm had only two
pages to wait for where the story wants four reads. The story now caches files of 512 bytes. The builders measured a block's age in job numbers, and now do so in time.
