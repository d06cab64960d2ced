# An outage made the agent refuse spooled nodes

**Found by** a tester, which is a model, in three ways.

**How it showed.** Nodes that were confirmed as `spooled` went to `refused.jsonl`, since their parent "has not come within 1m". That parent was held up by an outage of the ingest nodes alone, by a lineage that hopped between two other machines, or by the agent's own full disk.

**Cause.** The agent refused by time, and guessed which time should not count. No agent can see what holds up another.

**Fix.** [Time fails the wait, and the node stays](../agent-evidence.md#parents-that-are-late). `--refuse-overdue` is the user's way to give nodes up. The excuses are deleted.

A hopping lineage also caught up at one hop a second, since the pause between look-ups had grown. A find now resets the pause of the next 256 keys. In a debug build on a store without delays, 200 hops took 17 s, and 60 took 4.1 s.

**A bug that the fix caused.** Waiting nodes could fill a small spool and keep their own parent out, which the refusals had ended before. I found that by reading. What passes half of the spool no longer counts as fullness.

**Tests.** `every_answer_and_exit_status_is_true_of_the_tree`, `a_late_parent_fails_the_wait_and_only_the_user_gives_its_children_up`, `a_pipe_that_is_blocked_by_a_parent_which_never_comes_ends_and_keeps_its_nodes`, `nodes_that_wait_never_keep_their_parent_out_of_the_spool`, and `tests/repro/clients/hopping_lineage_catches_up_slowly.py`.

**Cost.** A mistyped parent makes each stop exit with 75 until somebody acts, and its descendants block their worker at 256 MiB.
