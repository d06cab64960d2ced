# `import` refuses sound files

**Found by:** the tester of the clients, a model, and trials of public reports.

**How it showed.** It refused our own JSON export of a node with 6 MiB of zeros, a map with integer keys, a list of UUID parents, and Parquet whose footer counts 0 rows.

**Cause.** A JSON object had the limit of a CSV row. Arrow's encoder takes only text keys, and writes a UUID without hyphens. Its reader believes the footer's total.

**Fix.** An object may be as large as any escaped node, if the memory is there. Maps have an encoder of our own, a listed UUID is spelled as a key is, and rows are counted from the row groups.

**Cost.** None.

**Test.** `an_object_may_be_a_whole_node_with_every_byte_escaped` and `nested_bodies_keep_what_json_has_no_word_for`; the scripts `json_export_cannot_be_imported`, `parquet_nested_types_refused` and `parquet_footer_without_count`.
