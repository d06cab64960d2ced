# Refusing the doubt in `import`, and exact text

## The problem

Six known issues had been left open because the damaged file has the same bytes as a sound one, so that refusing one refuses the other. The program guessed that the file was sound, and saved wrong nodes for good with status 0.
Since an import now adds only what is new, a wrong node costs more: the right file is refused for that key ever after.

So, with one exception below, the sound twin is refused too, and the message names the option that lets it in.

| doubt | the guess that was deleted | now | who pays |
|---|---|---|---|
| `1.77236000012e+12` | which digit counts R, pyarrow and `printf` write | any number that leaves places out is refused; `--exact-numbers` | float columns that pyarrow, R or Java wrote |
| an unnamed column | whole numbers below a billion are row numbers | it must be empty, or count from 0 or 1; `--columns skip=` | filtered or sorted data frames |
| `\\` in an export | exports are never rewritten | trusted only under a quoted header with bare depths, which we write and Spark cannot | 0.7.0's own `path` and `paths` files with such cells; `--quoting double` |
| a Parquet type | whatever Arrow can cast is right | a list of known logical and extension types | pandas' periods and intervals, and timestamps as keys or bodies |

Of 111 generated variants of two sample files, none was misread. They showed one refusal that I had added by mistake: a delimiter at the end of every line makes an empty unnamed column.

## A root's parent in text

[The cases are complete](bugs/pandas-rounds-parents-in-text.md): pandas keeps the column exact only if the root's cell is not missing.

| a root's parent | for | against |
|---|---|---|
| `0` | recursive SQL ends | trees of format 1 have a node 0 |
| `-1` | never an id | the documented `dtype={"parent": "UInt64"}` fails |
| a word | cannot be mistaken | the column is text in every reader |
| **its own id** | always an id, so every reader and `dtype` takes it | `parent IS NULL` finds no root, and SQL that walks up must stop at `parent = id` |

Parquet and the HTTP reply keep the null.

## What has no fix

These are in [docs/limits.md](../docs/reference/limits.md).

- **A cut at a line's end** leaves the bytes of a whole, shorter file, which nearly every file is. Only a trailer tells them apart, and other programs' CSV has none.
- **A cut inside the last cell** of a CSV file leaves the bytes of a whole file without a last line end. I first refused every such file, with an option `--whole`. But RFC 4180 allows that form, editors and spreadsheets save it,
  and the generated variants count it as ordinary, so that was undone. A last row that lacks cells is still refused.
- **A number that was rounded and written in full** is the bytes of an exact one. So is R's `1e+05`, and refusing it would refuse any R file with a time of 100,000.
- **An unnamed column of 0, 1, 2** is what `to_csv` writes by default. Leaving it out loses nothing that the order of the rows does not hold.
- **Nodes without keys** have only their content and their ancestors' to be known by. An export's ids belong to a tree that the file does not name.
- **A late field in JSON Lines** is [shown elsewhere](bugs/json-lines-of-a-path-are-misread.md).
- **Large times beside missing ones in CSV.** The argument for `parent` holds here too, but every number is a time, so none can stand for a missing one. What is left is a cell that is no number.
  A space, a dash, and an underscore between the digits were tried. Each keeps pandas exact, turns the column into text in Polars and DuckDB, and breaks the documented `dtype`. That trades one reader's default for two others'.
