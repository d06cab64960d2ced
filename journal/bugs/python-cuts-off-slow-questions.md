# Python never gets the answer to a question that takes over 20 s

**Found by:** the tester of the clients, a model.

**How it showed.** It was cut off after 10 s and after 20 s, and every later call began at 10 s again.

**Cause.** A node that computes was taken for a silent one.

**Fix.** Once silences have used up `retry_for`, and [not before](question-waits-behind-a-balancer.md), a question gets 130 s at a node that answers `/healthz`.

**Cost.** The first 30 s are wasted, and `retry_for` must allow a second attempt. A live node that never answers holds a call for 130 s, past `retry_for`.

**Tests.** `test_a_question_that_has_timed_out_gets_all_its_time_at_a_live_node`; the script `slow_question_never_answers_in_python`.

**On the way.** Waiting so long at the first attempt would also wait out a dead connection to a live node, which a second attempt cures.
