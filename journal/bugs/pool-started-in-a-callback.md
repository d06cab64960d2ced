# A pool that a callback started fails its program

**Found by:** a tester of the clients, a model.

**How it showed.** A task handled a refusal, and the program still ended with 1.

**Cause.** A writer's threads were known by name, and a child that one forks keeps the name for its main thread.

**Fix.** They are known by their class and the process that made them.

**Cost.** None.

**Test.** `test_a_worker_that_a_callback_forked_may_handle_a_refusal`; the script `pool_started_in_a_callback_fails_the_program`.
