# Behind a balancer, a question in Rust waits for a frozen node

**Found by:** the developer of [Python's fix](question-waits-behind-a-balancer.md), a model.

**How it showed.** With one frozen node of two behind a balancer of connections, the command line gave no answer within its deadline. So it is in 0.5.0.

**Cause.** The probe has a connection of its own, which reaches the sound node. The question then waits out `query_timeout`, which is past the deadline.

**Fix.** After `timeout`, a copy of the question goes on a new connection that has just answered `/healthz`, and the first answer counts. Both carry one `Rootline-Question`, and a node that
is working on that number refuses the copy. Once a copy has won, questions take only such connections for 5 minutes. A reply that stops midway is given up after `timeout`, once, and asked
for again with a new deadline.

**Cost.** A new request header. The first question that meets the frozen node takes over 30 s. Behind a balancer, or with nodes that ignore the header, a question of over 30 s is worked on twice;
at a single node it adds a 429 each 30 s. A reply that pauses for 30 s is begun again once.

**Tests.** `a_question_that_a_balancer_gave_to_a_frozen_node_is_answered_by_another`, `a_slow_question_outlasts_its_copies_which_carry_its_number`,
`a_reply_that_stands_still_is_asked_for_again_and_then_waited_for` and `a_copy_of_a_question_is_refused_only_while_the_node_works_on_that`; the script `question_behind_a_balancer_waits_on_the_cli`.

**On the way.** Python's order, short attempts first, would delay every question of over 30 s by a minute. A copy without a number would halve the speed of a slow question at a single node, and
push it past its 120 s. The first version asked again only within the deadline, and the script still failed: the command line's is 15 s, not the 60 s that the script's text assumed.
