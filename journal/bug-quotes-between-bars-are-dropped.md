# `import` drops quotes between bars

**Found by:** a tester of the clients, a model, as a lead.

**How it showed.** SQLite and `psql -A` put `|` between cells and never quote. A body `"a"` lost its quotes, and one that began with a quote swallowed the rows up to the next. The exit code was 0.

**Cause.** Only between tabs were quotes held to be in doubt.

**Fix.** Bars get the same rule: quotes are believed if the header has them, or if the cell needs them and does not look like swallowed rows. Backslashes stay text.

**Cost.** A file with bars that quotes other cells under a plain header needs `--quoting double`, which reads it as before.

**Test.** `quotes_between_bars_are_not_dropped_unasked`.
