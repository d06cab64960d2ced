# Polars and DuckDB misread text exports

**Found by:** a second tester of the clients, a model.

**How it showed.** Polars dropped rare keys and binary bodies of JSON Lines. DuckDB refused that file, and kept the quoting of a CSV cell. Base64 that began with `+` had an apostrophe.

**Cause.** They guess the shape from the first rows, and nothing rare was there. Base64 was guarded as if it were text.

**Fix.** An export's CSV heading is quoted, and base64 is left alone. A file in JSON Lines begins with a node for each field.

**Cost.** One line of such a file ends in spaces. JSON Lines in a pipe [came later](piped-json-lines-are-misread.md).

**Test.** `a_text_export_shows_its_shape_in_its_first_lines`; the script `text_exports_are_misread`, which checks by the CSV that the rare nodes arrive late.

**On the way.** Writing absent fields as nulls made it worse: Polars failed on a late key, and DuckDB silently gave null for it. Both also nulled a late time.
