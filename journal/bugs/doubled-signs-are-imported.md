# `import` kept the backslashes that Spark doubles, and the quotes that readr doubles

- **Found by** the tester of the clients, a model.
- **Showed as** exit code 0, with `C:\\src` for `C:\src`, and `{""a"":1}` for `{"a":1}`.
- **Cause.** Another dialect was suspected only where a row broke ours. These rows are sound in both.
- **Fix.** A file is refused if it has such a sign doubled, and nowhere single. No row can tell alone: JSON in a plain CSV file has `\\` too, but also `""`, which Spark never writes.
- **Cost.** A plain file whose only quoted backslashes are doubled needs `--quoting double`. No option reads the default of readr, so that file must be written again.
- **Test.** `doubled_signs_are_text_only_if_the_file_or_the_user_says_so`; the scripts `sparks_csv_doubles_backslashes` and `readrs_tsv_doubles_quotes`.
- **A tester of the fixes** showed two more ways: `--quoting double` saved the doubled quotes (`advice_saves_readrs_doubled_quotes`), and the escapes of `COPY` passed between bars (`copys_escapes_pass_between_bars`). Both are refused.
- **What no fix can see.** An export that Spark has rewritten has the same bytes as one with two backslashes. `export_rewritten_by_spark_doubles_backslashes` is marked as open.

**Since then.** The doubt is [refused](../refusing-the-doubt.md), and a test in `crates/cli/tests/e2e` has replaced the open script.
