# SQL gave wrong rows, in 23 ways

**Found by:** models that tested 0.10.0 as its users, each with a script against DuckDB or a plain walk. Those below the line were found while these were fixed.

**Cause.** All but two came from using the whole of DataFusion 56.1. [The decision](../right-sql.md) has the cures and their costs.

**Tests.** `python/tests/sql_answers/written.sql` begins with a query for each that is now answered. `crates/sql/tests/sql/dialect.rs` has the refusals.

| how it showed | cause | fix |
|---|---|---|
| An outer join with `USING` gave null ids | The two columns were not merged | The binder merges them |
| `JOIN LATERAL … USING` ignored its condition | The rule dropped the join's keys | `USING` becomes `ON` |
| `EXISTS` over two tables found nothing | `a.id` and `b.id` got one name | Our own joins for subqueries |
| `HAVING` in a correlated subquery was ignored | The rules dropped it | The same |
| `ORDER BY` of an alias sorted by another column | A look-up by name | The binder gives a position |
| The top rows above groups were the wrong ones | `TopKAggregation` followed a column by name | The rule is off |
| `LIMIT` changed a window's values | `LimitPushPastWindows` | The rule is off |
| A join of grouped pairs mixed up their columns | Keys were reordered by name | That option is off |
| A filter above a count gave a row of 0 | It was moved below an aggregate without groups | `PushFilters` |
| A sample of groups changed their counts | A filter on `random()` was moved | The same |
| `=` above a join matched nulls | It became a key of a join that matches nulls | `ExtractKeys` |
| Groups above a `DISTINCT` were taken for unique | Wrong functional dependencies | `ForgetKeys` and `KeylessTables` |
| `ORDER BY` a running `max` was ignored | A wrongly claimed order | `ForgetOrders` |
| `ORDER BY` above a join was ignored | The same | The same |
| `EXCEPT ALL` and `INTERSECT ALL` miscounted | They were plain anti and semi joins | The copies of a row are numbered |
| A recursive `UNION` lost rows | Its removal of duplicates failed when hashes collided | Our own filter |
| A regular expression with a backslash matched other rows | The simplifier made a `LIKE` of it | The simplifier is replaced |
| A `TRY_CAST` that overflowed passed a filter | The simplifier took the cast away | The same |
| A decimal did not equal its own literal | The float was cast to 15 places | A float is cast by its digits |
| `ifnull(parent, 0)` made ids equal | Its signature chose a float of 24 bits | It is a name of `coalesce` |
| `body->>'a' \|\| 'b'` was null | `\|\|` bound as tightly as `*` | It binds after `+` and `->>` |
| Valid JSON lost all its fields | Our `json.rs` gave null where its parser met a limit | `serde_json` passes over members without limits |
| `CONNECT BY`, `PREWHERE` and `WITH ROLLUP` were ignored | The planner never read them | Only listed clauses are accepted |
| --- | | |
| In `ORDER BY depth + 0`, an output hid the column | The planner preferred the output | The binder prefers the column |
| `FROM nodes` alone gave rows without columns | An empty list of outputs | It means `*` |
| `WITH RECURSIVE` ignored `ORDER BY` and `LIMIT` around any `UNION` | The planner dropped them | They apply, or are refused in a real recursion |
| `any_value(x ORDER BY y)` and `abs(DISTINCT x)` ignored the clause | The function has no use for it | Refused |
| `2 = ANY([1, NULL])` was false | It was `array_has` | It is `NOT (… <> ALL …)` |
| `SELECT 1_000` gave 1 | It was read as `1 AS _000` | Refused |
| A moving sum of floats was 0 after one huge value | Rows that left were subtracted | `rewrite/frames.rs` |
