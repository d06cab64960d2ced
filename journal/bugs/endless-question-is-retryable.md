# A question that needs over 120 s got a retryable 429 every time

**Found by:** the tester of questions, a model.

**How it showed.** A count with a costly pattern over 100 MiB was the only question on its node. After 120 s it got "the query is taking too long", and so did each retry.

**Cause.** The node could not tell such a question from one that others had slowed.

**Fix.** A query's tasks and compute jobs add up their time on threads and their CPU time. At the deadline three parts are multiplied: of the 120 s in which it computed, of that time in which it
had a core, and of the node's CPU time that was its own. From two thirds on it gets the final `too_large`.

**Not taken.** A limit on a question's CPU time would be prompt, but refuses what a node with many cores answers today. A final error for every overdue query is wrong under overload and in an outage.

**Cost.** A question that needs 80 to 120 s alone, and is held up a little, gets the final error. Each compute job of a query reads the thread's clock twice.

**What is left.** The error comes only after 120 s. A question that shares its node with another such still gets 429, whose text now also says how to narrow it.

**Questions that are endless for their reads.** A lone `preceded_by` made 670,000 reads on under one core, and was told that the cluster is busy. Each second now also counts as the query's own if no other
query is running, the node has sent 20 reads, and under one in 20 has failed or stalled. The time in which other programs had its core is taken off. A count of its reads alone was not taken: a store that
throttles still serves thousands, and a final error would then be wrong. Only a unit test with made-up counters covers this.

**Tests.** `only_work_that_had_the_node_to_itself_is_overdue_by_itself`, and by hand the script `endless_question_is_retryable`. It passed with two cores of its own, and got 429 on a machine with a load of 50.
