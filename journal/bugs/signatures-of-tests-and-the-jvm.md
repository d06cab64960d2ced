# Signatures merged failed tests, and crashes of the Java machine

**Found by** a tester of triage, a model, with the real output of each runtime.

**How it showed.** The gate passed a new bug where two Rust tests of one file failed in `assert_eq!` (`failed_tests_of_rust_are_merged`), where a new failure of `node --test` came before an old one (`only_nodes_last_failed_test_counts`),
and for any second segmentation fault of Java (`native_crashes_of_java_are_merged`).

**Cause.** A Rust test was named only if it had not panicked. Every exception of JavaScript but the last passed for a handled one. No reader knew Java's report, so its frame was lost.

**Fix.** Every failed Rust test is named. An exception below a failed test's heading counts as uncaught. `runtime/jvm.rs` reads the reason and the frame. Node's last line now also shows a log's prefix, which had hidden a thrown string.

**Cost.** One panic that two tests reach is two bugs, as it is for pytest and Go.

**Not fixed.** `pytest -rN --tb=line` prints no test's name, so its cases cannot be told apart. Two assertions of one function with the same message stay one bug. The manual says both.

**Tests.** Those scripts, and `signature/reports/alike.txt`.
