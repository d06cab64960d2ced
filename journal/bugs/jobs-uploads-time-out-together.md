# Jobs' uploads all time out together on a slow link (open)

- **Found by** a developer, a model, by arithmetic, while [fixing the same in backups](slow-link-saves-no-backup.md).
- **Shows as.** In simulated time, sixteen merges that each upload 16 MiB at 10 Mbit/s are not done in twice the time that the link needs. It was not shown on real processes.
- **Cause,** as read in the code. A job's request has 112 s. The link's width starts at 256 MiB, and falls only after a slow success (`Transfer::note_success`). If all are given up there is none, so all begin together again.
- **Tried.** No fix was built, for lack of time. The likeliest is to narrow the width when a job's transfer is given up, as a slow success does. It needs a test of the recovery after an outage.
- **Test.** `jobs_whose_uploads_were_all_given_up_together_finish_when_they_try_again` is expected to fail.
