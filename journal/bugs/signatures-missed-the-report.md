# Signatures missed the report within a log

**Found by:** a tester of triage, a model.

**How it showed.** A prefix on each line lost the function (`line_prefix_merges_bugs`). A handled exception (`handled_traceback_hides_the_crash`), a banner (`first_log_line_is_taken_for_the_failure`) or a wrapper (`wrapper_hides_the_cause`) passed for the crash.

**Cause.** The first format that matched anywhere won, and formats matched only at a line's start.

**Fix.** All readers run, and say whether their report is fatal. An exception before another report is left out, and what remains is joined. The prefix is what stands before a text with which a runtime begins a line. The finder's idea, to take off what all lines share, would also take `disk` off two lines that begin with `ERROR disk`.

**Cost.** Many bugs get new signatures, and [their marks follow](../marks-that-follow.md).

**Test.** The reports in `signature/reports/tangled.txt`, and the scripts. The 820 real reports of [the first comparison](../signatures.md) still give 47 signatures for 41 bugs, and join none. Also `a_logs_prefix_changes_no_text_of_a_trace`.
