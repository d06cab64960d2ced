# `import` drops quotes between bars

**Found by:** a tester of the clients, a model, as a lead; the next one showed it.

**How it showed.** SQLite and `psql -A` put `|` between cells and never quote. A body `"a"` lost its quotes, and one that began with a quote swallowed the rows up to the next. The exit code was 0.
Between tabs, `"disk full, giving up"` lost its quotes.

**Cause.** Only between tabs were quotes held to be in doubt, and there a comma counted as a need for them, since a spreadsheet quotes it.

**Fix.** Bars get the same rule: quotes are believed if the header has them, or if the cell needs them and does not look like swallowed rows. A comma is no such need. Backslashes between bars stay text.

**Cost.** A file that quotes other cells under a plain header, as a spreadsheet's tabs with a comma do, needs `--quoting double`, which reads it as before.

**Tests.** `quotes_between_bars_are_not_dropped_unasked` and `quoting_drops_no_quote_and_no_backslash_that_may_be_text`; the script `unquoted_tables_lose_their_quotes`.
