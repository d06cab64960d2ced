# A failed chaos test was taken for a fault

**Found by** a tester of triage, a model.

**How it showed.** `--kinds @crash` left out `chaos_test_failed` and `crash_in_opt_pass` (`failed_chaos_test_is_taken_for_a_fault`).

**Cause.** A first word of a fault, or a later word of a pass, always won.

**Fix.** Nobody injects a test or a violation, so such a word makes the kind a crash. A pass after `in` or `after` says only where the crash was.

**Left.** `fault_crash` stays a fault, as `injected_fault_fails_the_gate` needs. The manual says so.

**Tests.** That script, and the test in `meanings.rs`.
