# `import` drops rows above a later header

**Found by:** the tester of the clients, a model, and trials of public reports.

**How it showed.** A sorted file, or two joined files of which the first had a further column, imported a part of their rows and exited with 0.

**Cause.** The first line that was a valid header began the table, and all above it counted as titles.

**Fix.** A line above the header is left out only if it is blank, `sep=`, prose or a `# ` comment, and has neither the table's width nor two column names. Anything else refuses the file. With `--roots unlisted`, a later header that differs from the first is refused too: it had become a node.

**Cost.** A spreadsheet's title such as `Run 7,,,` is also a root without events, so it now needs `--titles 1`.

**Test.** `no_row_is_taken_for_a_title`; the script `import_drops_rows_above_a_header`.
