# Behind a balancer, a question waits for a frozen node

**Found by:** the tester of the clients' fixes, a model.

**How it showed.** With one frozen node of two behind a round-robin balancer, a Python question failed after 140 s. 0.5.0 answered in 10 s.

**Cause.** [The probe](python-cuts-off-slow-questions.md) before the second attempt took the sound node's turn, and its answer earned the frozen node 130 s.

**Fix.** All attempts within `retry_for` are as in 0.5.0. The probe and the long attempt come only where that release gave up.

**Cost.** A question that takes over 20 s is answered 20 s later than before.

**Tests.** `test_a_question_that_has_timed_out_gets_all_its_time_at_a_live_node`; the script `question_behind_a_balancer_waits_for_a_frozen_node`.
