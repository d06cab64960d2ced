# Imports and the answers of SQL changed values in silence

**Found by:** testers (models), and a review of the limits of 0.10.0.

| how it showed | cause | fix |
|---|---|---|
| `import` kept the `'` that our CSV puts before `- started`, or took off a text's own | It stripped exactly in CSV with an export's columns, whoever had written that | It strips in CSV with our seven columns in their order. Other flat exports, and edge lists with a quoted header, are refused if such a text occurs, until `--apostrophes` answers. A bare formula elsewhere proves that the apostrophes are text |
| An empty key was lost in the CSV of `search` | `""` counted only beside a bare birth | A bare `body_base64` serves as well |
| An export without events was refused after pandas | It demanded structs of a list without items | Such a column may have any type |
| A column that counts 0, 1, 2 was left out, `2e+09` was taken as exact, and a cut last cell was saved | Each is nearly always harmless | Each gets a warning. A cut is refused in a file with our columns or with births |
| The CSV of `sql` had `'-5.0e-9`, `'+/8=` and blank lines | Every value was written as text | Numbers and bytes are bare, and a lone null is `""` |
| pandas rounded `parent` and `time` in the answers of SQL | They lacked pandas' metadata | Python and the Parquet of `sql` name each 64-bit column that has a null |
| `tree.bugs("@crash")` warned of the kind `crash` | The server always tries that kind | It warns only if `crash` was named, or if there is no crash |

**Options that lost,** none of them built:

- Refusing `'-x` in every edge list. That stops nightly jobs whose files never met Rootline. Instead `sql` quotes its header when it has added an apostrophe.
- Refusing the three harmless cases. That is every CSV that pandas writes by default, R's `1e+05`, and many files from editors.
- Births in the CSV of `search`. That changes its columns for every reader, and `--follow` would have to read the records for each page.

**Not mended.** An edge list from `sql` keeps its apostrophes once another program has taken the header's quotes away. In the Parquet of `sql`, pandas still rounds large numbers inside a list that has a null. DuckDB writes bytes into JSON as `\xC3\xA9`, and `import` takes that for text.

**Tests.** `import_marks.rs`, `a_column_without_any_event_may_have_any_type`, the unit tests of `commands/sql.rs`, `test_frames.py` and `test_only_a_kind_that_was_named_gets_a_warning`.
