# SQL dropped fractions, and had two zeros

**Found by:** a model that tested [the cure of SQL](../right-sql.md) on real processes, against DuckDB and 0.10.0. The cure's author had suspected the second, fourth and fifth.

| how it showed | cause | fix |
|---|---|---|
| `sum(depth::decimal(38, 0)) / count(*)` was 8, where 0.10.0 gave 8.1818. The guide advises that cast | Arithmetic on an id gives a wide decimal, so the cure took every such decimal for a whole number | `rewrite/fractions.rs` follows each written decimal through the plan |
| `lag(depth, 1, 1.5)` gave 1, along a path too | The default took the column's type | The column takes the type that holds both. A round default such as `0.0` changes nothing |
| `median(id % 10)` was 4 for 4.5 | It was the median of decimals without places | It is a float, as for other whole numbers |
| `-0.0`, as from `round(-0.4)`, differed from `0.0` in `ORDER BY`, ranks, partitions, `EXCEPT ALL` and `array_agg(DISTINCT …)`. The last was new | Arrow orders floats by their bits | `rewrite/zeros.rs` adds zero to each such key. It replaces the special case for `count(DISTINCT …)` |
| `corr`, `covar_*` and `regr_*` were wrong in a frame that moves. Small values were enough: a slope came where there is none | They subtracted the rows that leave | The queue in `rewrite/frames.rs` holds two variables |
| `try_cast(0.285 AS decimal(10, 2))` was 0.28, and `cast` 0.29 | Only `cast` went by the digits | Both do |
| `nullif` and `CASE x WHEN` took a large `bigint` for a near float | They were not among the checked comparisons | They are errors, as `=` is |
| `lag(x, NULL)` was `lag(x, 1)`, and `(time / 1e9)::timestamp` lay in 1970 | DataFusion ignores that null, and takes a float for nanoseconds but a whole number for seconds | Both are refused |

**Needless refusals.** `encode`, `decode`, `INTERVAL -2 DAY`, `{'a': 1}` and `struct(x AS a)` worked in 0.10.0, and work again. `x IN ((SELECT …), y)`, and an aggregate that is ordered by a subquery, now work too. `unnest` of a struct "met a bug", and gets 400.

**Cost.** One addition for each row of a key that is a float, and four more passes over the plan. Neither was measured.

**Tests.** The last three groups of `written.sql`, whose queries all differed or failed before. In `dialect.rs`: `what_would_be_misread_is_refused`, `a_window_along_the_tree_keeps_fractions_and_has_one_zero` and `a_whole_number_is_exact_or_an_error`.

**Wrong guess.** The step of a recursion was thought to be cut to the first row's type. It is an error.

## What held

About 1,100 drawn and 49 written queries on two trees of 24,000 nodes had no wrong row. Other query nodes took parts of the scans of about 400. An aggregate does not see the `ORDER BY` of a subquery, as it does in DuckDB, but SQL does not promise that.

## Still open

Each had a test in `dialect.rs` whose name begins with `open_`. All but the last two errors were [fixed later](sql-rounded-numbers-beside-floats.md).

- `0 / 0.0` is a NaN whose sign depends on the processor. On x86 it is less than every number, while `'nan'::double` is greater. DuckDB and PostgreSQL fail such a division, so there was no judge, and 0.10.0's answer stays.
- A float that is compared with a decimal is cut to 15 places.
- A `bigint` above 2^53 is rounded where a list's function compares it with a float. So is one that is written out as the argument of `floor` or `nullif`, since DataFusion casts a literal at once.
- Three errors: `(SELECT id …) > 0.5`, `array_positions` on a batch of no rows, and `count(*)` alone above `ORDER BY random() LIMIT`.
