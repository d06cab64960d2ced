# The new signatures lost messages, and kept durations

**Found by:** a tester of the fixes to triage, a model.

**How it showed.** Three were worse than in 0.8.0: a stack on one line lost its message (`stack_on_one_line_loses_its_message`), a Java cause without frames was dropped (`cause_without_frames_is_dropped`), and `exited 1512 ms` split a bug (`number_after_exited_splits_a_bug`). Some failures of tests were still hidden (`new_failure_of_a_test_is_hidden`). A stack displaced the line that named the failure (`other_report_displaces_the_failure`), and the state beside a message split its bug (`state_beside_a_message_splits_a_bug`).

**Cause.** Anything before a frame passed for a prefix. Headings were sought only above frames. Any number after `exited` was a status. Only one line of a Go test and two of Rust's panics were read.

**Fix.** A prefix must begin another line too. Causes are also sought between traces. A number with a unit or a fraction is no status. All of a test's lines and all panics and races count, and so does the log around an exception. Of lines that only hint at a failure, the first is taken.

**Cost.** A Go test that logs varying words splits until a rule masks them.

**Test.** The scripts, and three reports in `tangled.txt`.
