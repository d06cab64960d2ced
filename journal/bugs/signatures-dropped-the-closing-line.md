# Signatures dropped the line with which a program ended

**Found by** a tester of triage, a model.

**How it showed.** All failures after one greeting or one survived error were one bug (`greeting_displaces_the_failure`, `survived_error_hides_the_last_line`).

**Cause.** Only the lines of the worst rank counted, and of plain lines the first. Any `level=w…` passed for a warning.

**Fix.** `closing.rs` adds the last line that names a failure, and the last that says anything. How plain a line may be depends on whether something shows that the program went on. Levels are whole words, and glibc's messages are fatal.

**What failed.**

- Any last line with a word of failure added Node.js's `Emitted 'error' event` and `unittest`'s `FAILED (errors=1)`. The corpus of [harder_reports.py](../signatures/harder_reports.py) showed both.
- It also took a row of the state or the history below a message. Rows, and more than three lines right below a failure, do not count.
- Leaving out every first line that begins with `running` would merge the timeouts of two tests. Only a greeting without a name in it goes.

**A line with no word of failure** right after a printed traceback, or after a bare line such as `the connection failed`, was at first taken for the rest of that message (`unmarked_failure_is_taken_for_state`).
I had guessed that counting it would split the bugs of `routine_line_splits_a_bug`. It does not: those lines say what the program is doing, and are known by that. So the two special cases are deleted.

**Cost.** A survived error stays in the text, since it may be the bug. One that comes and goes splits the failure after it.
Another tester, a model, varied the lines around one bug in 130 ways, and 10 were newly split. Labelled state such as `injected faults:` no longer counts. A sentence such as `leader was alice` still splits a bug.

**Tests.** Those scripts, and `signature/reports/alike.txt`, which has each text before and after.
