# Polars and DuckDB misread JSON Lines from a pipe

**Found by:** earlier testers of the clients, models.

**How it showed.** Polars dropped a rare key and a binary body of `export -o - -f jsonl`, and DuckDB refused the file.

**Cause.** Nodes with each field were moved to the top at the end, which only a file allows.

**Fix.** For a pipe, a first pass over the snapshot finds them.

**Cost.** The tree is read twice. `path`, `paths` and `search` promise an order, so their JSON Lines still need the readers' options.

**Test.** `a_text_export_shows_its_shape_in_its_first_lines`; the script `text_exports_are_misread`.

**On the way.** That script had stopped insisting that the rare nodes come late in JSON Lines, and so might have injected nothing. It now requires that of a CSV export before and after, and fails all its checks on 0.4.0.
