# A refusal that was handled fails the exit

**Found by:** the tester of the Python client's fixes, a model.

**How it showed.** A program caught a refusal from `result()` or `await` and saved its node with another writer. It ended with 1. It came with [the writer
without locks](../python-writer-without-locks.md).

**Cause.** The `with` block skipped `close` for the writer's own failure, and futures did not record that they had raised it.

**Fix.** The block always closes. `result()` and `await` record it, unless a callback passes it on, where it reaches nobody.

**Cost.** None known.

**Test.** `test_a_refusal_that_a_future_raised_is_the_callers_to_judge`, and `test_a_refusal_that_only_a_callback_saw_fails_the_program` for the other side; the
script `refusal_through_a_future_fails_the_exit`.
