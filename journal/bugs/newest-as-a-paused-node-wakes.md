# `newest` was wrong just as a paused node woke

- **Found by** the developer of [an earlier fix](paused-node-sets-the-time-back.md), a model, as what that left. A story has shown it since.
- **Showed as** counts that named an earlier crash as the newest. An owner was paused, the cluster's time stepped forward, and the owner committed as it woke, in a partition that nobody had taken from it.
- **Cause.** It stamped the slot before any heartbeat or roster had brought it the step.
- **Fix**, in `membership/waking.rs`. An ingest node that has not beaten for 0.6 s reads the roster and asks its members for the time. No slot is stamped before that has ended.
- **Not taken.** To wait for the coordinator's answer: a dead coordinator would then stop appends.
- **Cost.** The first commit after such a pause waits for a read and a call. That is 0.5 s if a member is silent, and 1.25 s more at most if the store is.
- **Left.** A node that reaches no member, as when it is cut off, has only the roster's time, which may be 1.5 s old. And a pause in which the machine's monotonic clock stands still is not noticed.
- **Test.** `the_newest_crash_is_the_one_that_a_paused_owner_commits_as_it_wakes`.
