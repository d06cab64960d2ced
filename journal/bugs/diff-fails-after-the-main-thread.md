# `diff` and `export` fail once the main thread has ended, and `linger=inf` ends a writer

**Found by:** the tester of the clients, a model.

**How it showed.** They raised "cannot schedule new futures after interpreter shutdown".

**Cause.** A `ThreadPoolExecutor` takes no work by then. The writer gave its `linger` to a timed wait, which overflows.

**Fix.** `parallel.as_finished` uses plain threads. No wait of a writer is longer than 0.5 s at a time, and a `linger` of NaN is refused.

**Cost.** None.

**Test.** `test_a_thread_that_outlives_the_main_one_can_ask_everything` and `test_a_writer_can_linger_for_ever`; the script `diff_fails_once_main_has_ended`.
