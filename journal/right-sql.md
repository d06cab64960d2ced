# SQL gives the right rows or an error

## The problem

In 0.10.0, 23 sorts of query got wrong rows with status 200. [The bugs' entry](bugs/sql-gave-wrong-rows.md) lists them. Nearly all came from exposing the whole of DataFusion 56.1: every clause that its parser takes, every function, and 26 logical and 20 physical rules. No newer release existed, and no test compared generated queries with another engine.

**The invariant:** Rootline accepts only the syntax, functions and rules that a test compares with DuckDB. Everything else gets 400.

## The options

| option | result |
|---|---|
| Fewer rules alone | Cured 3 of the 23. Of 5,400 generated queries, 4 were wrong where 2 had been, and 205 "met a bug" where 3 had |
| Fewer rules, five guards and eight refusals | Cured 22, but 10 of them by refusing. Those included outer joins with `USING`, `EXISTS` over two tables and `\|\|` beside `->>`, which people write all the time |
| A fork of DataFusion | Not tried. It would fix only what is known, and have to be kept up |
| **Our own binder and our own joins for subqueries, with the guards** | Chosen. It answers 22 rightly. The 23rd is clauses of other dialects, such as `CONNECT BY`, which it refuses |

The bugs fall into a few families, and each family got one cure.

| family | cure | where |
|---|---|---|
| A clause is parsed and ignored | Each struct of the parser is taken apart without `..` | `bind/` |
| Two columns or tables share a name, or a name is looked up wrongly | The binder resolves every name, expands `*` and `USING`, and gives each table and output a name that occurs once | `bind/`, `names.rs` |
| Correlated subqueries | One general method replaces four of DataFusion's rules | `rewrite/subqueries/` |
| The simplifier | It is replaced by folding constants, and five rewrites that the scans' hints need | `rewrite/constants.rs` |
| A claimed order, partitioning or uniqueness | No operator that needs one believes it | `rewrite/orders.rs`, `rewrite/guards.rs` |
| Wrapped or rounded numbers | Checked arithmetic, wider sums, and a check on each cast to a float that the query has not written | `rewrite/numbers.rs` |

**Subqueries.** Where the tie is an equality, or nothing is grouped above it, the condition becomes the join's. That is the plan that DataFusion made. Any other subquery is joined to the distinct outer values, which reads the outer rows twice. If a second reading could give other rows, as after `LIMIT`, `random()` or a sum of floats, they are kept in memory instead. For the same reason, such a table of a `WITH` is worked out once if it is used twice.

**Where SQL's dialects differ,** 0.10.0's meaning stays: a cast to a whole number drops the fraction, and `substr` follows PostgreSQL. The merged column of `USING` stands where DuckDB puts it. In `HAVING` and `QUALIFY`, a column now wins over an output of the same name, as in DuckDB.

## Wrong guesses

- Ranks were to stay unsigned. But then `row_number() * 0.5` looked like an id that becomes a float, and a difference of two ranks could not be negative. They are now `bigint`.
- `parse_float_as_decimal` looked like the cure for `id = 123.0`. It would have turned `count(*) * 100.0 / n` into a decimal that is cut short. Only a literal of 2^53 or more needs all its digits.
- Without `optimize_unions`, 120 nested unions overflowed a thread's stack. It came back.
- Without `eliminate_duplicated_expr`, `GROUP BY a, b, a` mixed up its columns. The generator found that in its first 1,200 queries. That rule trusts the wrong uniqueness, so `group_once` does its work.
- Rewriting `DISTINCT ON` as a window below a subquery's join lost the answer's order. A query written by hand showed it.
- "Conflicting ordering requirements" was first laid on `string_agg` alone. The planner also turns `array_agg(…)[1]` into an aggregate that needs sorted input.

## Figures

**On 0.10.0,** the test in CI finds 21 of the 23, by its written queries. It misses the `LIMIT` above a window, whose query 0.10.0 refuses, and the ignored clauses, which DuckDB cannot judge and `dialect.rs` covers. How many the drawn queries alone would find was not counted.

**On the fixed code,** 81,000 new drawn queries on 81 trees had no wrong answer. They have the seeds from 1,000,000 on, with the tree's seed 100 for the first thousand, 101 for the next, and so on. The aim was 100,000, and time ran out.

| outcome | queries | cause |
|---|---|---|
| the same rows | 79,889 | |
| DuckDB gave none | 1,077 | Mostly it had crashed, and was not yet started again |
| refused | 18 | `array_agg` or `string_agg` is ordered by a subquery that is worked out once. DataFusion names a field after its value. Seed 1010666. **Fixed after the run** |
| refused | 9 | The parser takes no `x IN ((SELECT …), y)`. Seed 1008553. **Fixed after the run** |
| refused | 4 | A `LATERAL` that uses no outer column, around one that does. **Fixed after the run.** Seed 1042498 |
| refused | 2 | `(SELECT id …) > 0.5` makes the id a float within the subquery. Seed 1008223 |
| "met a bug" | 1 | `array_positions` gives a row for a batch of none. Seed 1075745 |

**Cost.** CPU milliseconds of the query node and its processes, on 485,000 nodes. Both are release builds, asked in turn, and each figure is the median of five. The machine was busy, and the clock counts in steps of 10 ms.

| query | 0.10.0 | now |
|---|---|---|
| the guide's 12 recipes together | 1,170 | 1,200 |
| the recipe that differs most by its range, pairs of faults | 250 (240 to 250) | 260 (260 to 290) |
| a JSON field of every event | 90 | 90 |
| two sums by kind, one of a product | 100 | 90 |
| each node's number of children, by a subquery | 220 | 220 |
| `EXISTS` | 80 | 80 |
| `NOT IN` of a column that may be null, which now reads its subquery twice | 120 (110 to 130) | 180 (170 to 190) |
| two ordinary windows, which now sort twice | 290 (290 to 300) | 320 (310 to 370) |
| `count(DISTINCT parent)` | 140 | 100 |

Each recipe still reads only its kinds, and other nodes still take its steps. A test checks that.

## Suspicions

- The generator's trees have about 40 nodes, so each table is one batch. Orders across many batches, and scans that other nodes share, are covered only by the crate's own tests and by five queries in `test_sql.py`.
- [A second tester](bugs/sql-dropped-fractions.md) confirmed and fixed three that stood here: correlations in a frame that moves, the default of `lag`, and `-0.0`. That entry lists what is still open.
- A recursive `UNION` keeps its rows outside the counted memory. The process's limit bounds them.
- DataFusion's `push_down_filter`, `optimize_projections` and `EnsureRequirements` are large, and stay.
- These valid queries are refused, as they were in 0.10.0: `= ANY ((SELECT …) UNION …)` by the parser, and `bit_and` and its like in a frame that moves. `sum(DISTINCT …)` in a frame that moves is newly refused.
