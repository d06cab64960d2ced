# A live run was collected as a lost job's garbage

**Found by** the review of the code, a model.

**How it showed.** The store lost a claim, and another node published a run under the same number. The first node woke, found its claim gone, and had every file of that number deleted.

**Cause.** A worker knew its jobs by number, and the collector deleted a job's files without asking the manifest. For the same reason a worker could have published its output under another's claim.

**Fix.** [Numbers do not come back](../names-and-deletes.md). A worker knows a claim by number and token, and a revoked job's file is deleted only if the root does not need it, which costs a read or two for each such file.
A manifest that a worker has swapped is also checked to continue the node's view, as one that it reads always was.

**Test.** `the_garbage_of_a_lost_job_holds_no_live_file`; the script `revoked_job_number_deletes_live_run`.
