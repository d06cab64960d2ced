# A job that ended its node was claimed for ever

**Found by** a tester of the levels, a model, as the second half of [the crash loops](legal-trees-put-compact-nodes-in-a-crash-loop.md).

**How it showed.** Each compact node took the job in turn and died. A job that panicked was claimed again after a second. The tree's other jobs died with it, and no alert named the tree.

**Cause.** Revoking a claim remembered nothing, and what a node knew of its jobs died with it.

**Fix.** The levels' manifest counts [strikes](../../docs/internals/levels.md#jobs-that-keep-failing), in the swap that revokes the claim or reports the panic.

| choice | why |
|---|---|
| The first strike changes nothing | Every ordinary kill gives one to all of a node's jobs. Running those one at a time would slow each recovery |
| A suspect is claimed only with the node's one turn | Waiting for memory is not enough. A job that waits has a claim, and so gets every strike of the killer |
| A suspect gets less memory at each try | The likeliest killer is a limit below `--memory`, and the job may fit under that |
| Five strikes, over at least 56 s | A node that restarts in a loop for another reason must not cost its jobs. So a deadly job ends its nodes for a minute, about 23 times in the story |
| No try after that without a repair | A growing pause would still end nodes for ever |

**Limits.** Each job has its own strikes, so a bug in every window costs a minute of restarts for each. A partition's merges are not optional, and get none.

**Cost.** The manifest has version 12. A node that keeps dying for over a minute, for any reason, can cost the job that it keeps claiming, until a repair.

**Tests.** The stories in `deadly_jobs.rs`, and `a_job_is_given_up_for_panics_at_once_and_for_restarts_only_if_they_last`. The simulation fails at any panic, so no test takes a real panic through a job.
