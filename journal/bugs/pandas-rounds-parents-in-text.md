# pandas rounds `parent` in text exports

**Found by:** the journal, and the tester of the clients, a model. **Open in 0.7.0.** A root is now [its own parent](../refusing-the-doubt.md#a-roots-parent-in-text).

**How it showed.** With their defaults, `read_csv` and `read_json` give `parent` as floats. Most then name another node.

**Cause.** A text file has no place for a type. pandas makes floats of a column whose cells are all numbers or missing, if one is missing. Every export has a root.

**Why no file cures it.** Either the root's parent is not missing, or some other cell is no number. Both change what the column means to every reader. These were tried with pandas 3.1, Polars 2.2 and DuckDB 2.0:

| the file has | pandas | the price |
|---|---|---|
| ids in quotes, as JSON has them already | rounds | |
| `""` or `NULL` for a root in CSV; no `parent` field in JSON | rounds | |
| a space, `-` or a word for a root in CSV | exact, as text | the column is text in Polars and DuckDB too, and no root is null |
| `-1` for a root in CSV | exact | `parent IS NULL` silently finds no root |
| `""` for a root in JSON | exact, as text beside a numeric `id` | the same, and a line is no longer a node of the HTTP reply |
| an id with `_` between its digits, in hexadecimal, or followed by a space that is not ASCII, in CSV | exact, as text | text in Polars too, and the documented `dtype={"parent": "UInt64"}` fails |
| an id with `+`, leading zeros, `.0` or a tab in CSV; with `_` in JSON | rounds | |

The cases are complete. pandas keeps a column with a missing value from floats only if some cell is no number to it. That cell is a root's or a child's. If a root's, the root is not
missing, and `parent IS NULL` silently finds none. If a child's, the `dtype` that 0.4.0 documents refuses the file, since it must parse that cell. JSON has no such spelling for a child: pandas
gives its text to Python's `float`, which takes all decimal digits that `int` does.

So each cure breaks programs that follow the docs of 0.4.0 and are exact today. Ids below 2^53 would cure it, but stored trees have larger ones.

**What is exact.** Parquet, which is the default, and the `dtype` options in [python.md](../../docs/reference/python.md#pandas).

**Test.** The script `pandas_rounds_parents_in_text`. Its control reads with those options.
