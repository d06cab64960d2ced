# Behind a balancer, a question in Rust waits for a frozen node

**Found by:** the developer of [Python's fix](bug-question-waits-behind-a-balancer.md), a model. **Still open.**

**How it showed.** With one frozen node of two behind a balancer of connections, the command line gave no answer within its deadline. So it is in 0.5.0.

**Cause.** The probe has a connection of its own, which reaches the sound node. The question then waits out `query_timeout`, which is past the deadline.

**What was weighed,** and not built. Python's order, short attempts first, would delay every question of over 30 s by a minute, and the next connection goes to the frozen node again. Further copies
beside the first would double the work of the slowest questions. A cure needs a probe that names the node which has the question.

**What works.** Giving the nodes' own addresses, or a balancer that checks `/healthz` and closes a failed node's connections.

**Test.** The script `question_behind_a_balancer_waits_on_the_cli`, which is marked as open.
