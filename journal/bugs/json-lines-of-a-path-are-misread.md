# Polars and DuckDB miss a late field in the JSON Lines of a path

**Found by:** a tester of the clients, a model. **A limit of those programs.**

**How it showed.** Only the last of 1,000 nodes had a time, and `polars.read_ndjson` silently dropped it. DuckDB refuses such a file, once the field comes after line 20,480.

**Cause.** They take the fields and their types from the first lines. An [export](text-exports-are-misread.md) puts nodes with every field there, but the order of `path`, `paths` and
`search` is promised: by depth, parents first, and by id.

**Why no file cures it.** The first lines are fixed to be nodes without a time, and a further line would be a node that does not exist. So one of them must spell "no time" in a way that gives the
field an integer's type. Only a number does that, and every number is a time. Each other kind of JSON value was tried on 30,000 lines, with Polars 2.2 and DuckDB 2.0:

| no time is written as | Polars | DuckDB |
|---|---|---|
| no field, as today | drops the late time | refuses |
| `null` | gives null for it | gives null for it |
| `""` | all times are text, and none is missing | the same |
| `false` | refuses | the late time is `true` |
| `{}` or `[]` | refuses | refuses |
| `"time":0,"time":null` | gives 0 for no time | refuses |

Only `""` keeps the value. But then times compare as text, a line is no longer a node of the HTTP reply, and for a key `""` is a value already.

**What is exact.** Parquet, and the readers' options in [limits.md](../../docs/reference/limits.md#other-programs).

**Test.** The script `json_lines_of_a_path_are_misread`, which must pass with that option, and is expected to fail without.
