# `import` trims quoted cells and mends UTF-16

**Found by:** the tester of the clients, a model.

**How it showed.** Under a header with spaces, a quoted body lost its indentation. Half a UTF-16 character became U+FFFD.

**Cause.** Cells were trimmed after their quotes were gone, and the decoder replaced what was malformed.

**Fix.** Under such a header a cell without quotes loses one leading space, and is refused if it has more around it. Malformed UTF-16 is refused.

**Cost.** A table whose columns are aligned with spaces was refused, [for a time](aligned-csv-is-refused.md).

**Test.** `text_is_neither_trimmed_nor_mended`; the script `import_alters_bodies`.
