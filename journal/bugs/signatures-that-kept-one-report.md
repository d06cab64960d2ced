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
| A long body was cut before it was parsed | JSON is parsed whole, and each of its texts is cut | `long_json_loses_its_message` |
| Functions' names were masked like messages, so `read_u32` was `read_u64` | A name keeps its number, unless a compiler made it | |
| A Go function that panics again stood for the first panic's | The frames below the first `panic` count | |
| "invariant violated" lost its next line unless that was indented; a log without levels kept only its first line; `die()` lost its message | They keep those lines | |
| Padded times and Docker's JSON files hid the frames | Both are taken off | |

The 225 programs had 135 signatures after the first six fixes, and 164 after the others. Many pairs are one bug under two tools, so the right number is lower than 225.

**Wrong guess.** The first pass followed the tester's scripts alone. The masked numbers in names, which merged most pairs, were in none of them.

**Still merged:** Go's deadlocks, an assertion in a shared helper with one message, and two like errors of UndefinedBehaviorSanitizer in one file.
**Still split:** a stack overflow whose stack the sanitizer could not print.

**Cost.** An old race or leak that comes and goes now splits the crashes beside it. No release had the steps before these, so they are not kept exactly: a mark that was made under them follows its crashes only if no more than the names' numbers differ. Otherwise the bug shows as new.

**Tests.** The end of `signature/reports/tangled.txt`, `long_json_keeps_its_fields` and `dockers_file_of_a_log_has_the_logs_text`.
