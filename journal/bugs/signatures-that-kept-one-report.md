# Signatures that kept one report of several

**Found by** a tester of triage, a model, with real output of Python, pytest, Node.js, Java and GCC's sanitizers. The rows without a script came from
[harder_reports.py](../signatures/harder_reports.py), which crashes 225 programs in look-alike pairs on 14 runtimes and tools, and wraps each report in ten ways.

**How it showed.** Two bugs had one signature, so `bugs --fail-on new` passed the second.

| cause | fix | script in `triage/` |
|---|---|---|
| The last report won, also if it was a leak or an exception that Python ignores at its exit | Such a report displaces nothing, and comes with the log's reason to exit | `noise_at_exit_displaces_the_crash` |
| Only a sanitizer's first race or leak was read | All are | `only_a_sanitizers_first_report_counts` |
| A case of pytest passed for a list, tests after a Go panic were cut off, and `unittest`'s failures passed for handled | Each failed test counts | `new_case_of_a_test_is_hidden` |
| A thread's death was either the program's end or nothing | It counts, and so does a later line that ends the program | `threads_death_merges_bugs` |
| JavaScript's errors were known by the end of their names | What follows Node.js's source line is the error | `error_with_its_own_name_loses_its_message` |
| A long body was cut before it was parsed | JSON is cut field by field | `long_json_loses_its_message` |
| Functions' names were masked like messages, so `read_u32` was `read_u64` | A name keeps its number, unless a compiler made it | |
| A Go function that panics again stood for the first panic's | Both count | |
| "invariant violated" lost its next line unless that was indented; a log without levels kept only its first line; `die()` lost its message | They keep those lines | |
| Padded times and Docker's JSON files hid the frames | Both are taken off | |

The 225 programs had 135 signatures after the first six fixes, and 165 after the others. Many pairs are one bug under two tools, so the right number is lower than 225.

**Wrong guess.** The first pass followed the tester's scripts alone. The masked numbers in names, which merged most pairs, were in none of them.

**What the fixes broke.** A second tester, a model, found seven regressions within ten minutes. Each has its script.

| the first fix | what it broke | now |
|---|---|---|
| passed over GCC's `operator()` | `bugs_in_lambdas_are_merged` | undone |
| named a recursion by the least name that shows three times | `stack_overflow_is_placed_in_a_bystander` | only the innermost cycle counts |
| took any line before a leak or after a thread's death | `routine_line_splits_a_bug` | steps, survived errors and passed tests are left out |
| dropped one of two reports, in three places | `survived_report_hides_the_crash` | both count |
| parsed long JSON whole | `long_json_crash_passes_the_memory` | it is cut first |
| knew Docker's lines by one field | `json_log_is_taken_for_dockers` | by two |
| searched backwards for each failure's function | `signature_takes_quadratic_time` | one pass |

One row was taken out of the third script, and not fixed. A log with times and no levels keeps its first and its last line, so a routine last line splits a bug that the first names.
Nothing tells that from a log whose last line is the failure, as with Go's `log.Fatal`.

**Still merged:** Go's deadlocks, GCC's lambdas in one file, an assertion in a shared helper with one message, and two like errors of UndefinedBehaviorSanitizer in one file.
**Still split:** a stack overflow whose stack the sanitizer could not print.

**Cost.** An old race or leak that comes and goes now splits the crashes beside it. No release had the steps before these, so they are not kept exactly: a mark that was made under them follows its crashes only if no more than the names' numbers differ. Otherwise the bug shows as new.

**Tests.** The end of `signature/reports/tangled.txt`, `long_json_keeps_its_fields` and `dockers_file_of_a_log_has_the_logs_text`.
