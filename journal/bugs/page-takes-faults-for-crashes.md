# The page takes `send_SIGKILL` for a crash

**Found by:** an earlier tester of the clients' fixes, a model.

**How it showed.** `fault_sigkill`, `send_SIGKILL` and `sanitizer_coverage` were counted as crashes, unlike in 0.4.0.

**Cause.** [More words](page-misses-sanitizers.md) were listed, which counted anywhere in a name.

**Fix.** `SIGKILL`, `SIGTRAP`, `SIGSYS` and the forms of `sanitizer` count only as the whole name.

**Cost.** `killed_by_SIGKILL` is no crash, as in 0.4.0.

**Test.** `test_a_signal_that_was_sent_and_a_sanitizers_coverage_are_no_crashes`.
