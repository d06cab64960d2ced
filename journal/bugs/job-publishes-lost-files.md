# A job was published although a restore had lost its uploads

- **Found by** a model, while it added a store that goes back to the simulation.
- **Showed as** a manifest that named missing files, after which the collector deleted the only slots of those nodes.
- **Cause.** A copy from between a job's claim and its uploads has the claim, so the swap that publishes passed.
- **Fix.** That swap, and each repeat of it, first looks for every file of the job. If one is missing the job is abandoned. The levels are left to `verify --repair`, since their loss changes no answer.
- **Cost.** A read of one byte for each file, and a round in each swap that publishes.
- **Test.** `a_job_whose_upload_a_restore_has_lost_is_not_published`.
- **Also found** on the real programs by the tester of the core, a model: the script `merge_publishes_a_file_that_a_restore_lost`.
