# Signatures read only a part of a report

**Found by** a tester of triage, a model.

**How it showed.** They lost failed tests (`pytest_without_its_summary_merges_bugs`), the middle of a chain (`middle_of_a_chain_is_dropped`), a root cause or a condition (`end_of_a_long_message_is_dropped`), undefined behaviour before a crash (`undefined_behaviour_is_hidden_by_a_crash`), what AssertJ expected, and Ruby's errors.

**Cause.** Each reader stopped after a fixed number of lines, or knew one of a tool's forms. Ruby had none.

**Fix.** Chains and lists of causes count whole. pytest's headings stand in for its summary. Ruby and Rust's tests have readers.

**Marks.** The steps before these fixes first stayed as a frozen copy of 1,050 lines, which gave the same texts on 46,017 reports (4c6d7bee). But no release had those steps, so the copy was deleted.
Their records still open, and are read by the latest steps. A mark of such a build is therefore lost for a bug whose text has changed. Those of 0.8.0 follow exactly.

**Compared.** The 820 reports of [real_reports.py](../signatures/real_reports.py) still give 47 signatures for 41 bugs, and join none.

**Cost.** Rust's tests with `--nocapture` on several threads can tear an error's line, which splits its bug.

**Tests.** Those scripts, and `signature/reports/alike.txt`, which has each text before and after.
