# A question that takes over 30 s never answers in Rust

**Found by:** the tester of the clients, a model.

**How it showed.** The command line cut it off, asked again, and exited with 75.

**Cause.** Queries and appends had one timeout of 30 s, and a node may work on a question for 120 s.

**Fix.** Queries have `query_timeout`, of 150 s. A frozen node is still left within seconds, by its probe.

**Cost.** A query whose connection alone is dead is retried later. A program that set a short `timeout` for queries must set `query_timeout` too.

**Test.** `a_query_is_waited_for_longer_than_an_append`; the script `slow_question_never_answers_on_the_cli`.
