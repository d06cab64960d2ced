# SQL rounded numbers beside floats, and had two NaNs

**Found by:** a model that tested [the cure of SQL](../right-sql.md), and left the first three [open](sql-dropped-fractions.md#still-open). The others came from reading DataFusion's rules for types.

| how it showed | cause |
|---|---|
| `0 / 0.0 < 0.5` was true on x86 | Floats are compared by their bits, and that NaN has its sign set |
| `0::decimal(10, 2) = 1e-20` was true | The float was cast to a decimal with 15 places |
| `array_has([9007199254740993], 9007199254740992::double)` was true, and `floor` and `nullif` rounded that literal | Only a list of places was checked for casts that round, and DataFusion casts a function's literal at once |
| `<` and `>` rounded a `bigint` beside a float. So did `CASE`, `coalesce`, `greatest`, `UNION`, `VALUES`, `lag` and structs | The same list |
| `lag(price, 1, 1234567.89)` gave 1234567.8899999998 | `lag` casts its default itself, by the float's bits |
| A subquery could drop the fraction of an outer column that a `UNION` had made a float | It kept the type of the union's first part |
| `(SELECT id …) > 0.5` was an error | The cast went into the subquery, where its use was not seen |

**The invariant:** no number changes unless the query casts it or calculates with floats. A comparison of numbers is exact. There is one NaN, above every number.

## The fix

All files are in `crates/sql/src/rewrite`.

- `mixed.rs` sees each expression before DataFusion casts its parts. Where a float is compared with another number, both become **places** (`places.rs`): the nearest float, and the distance from it. Each side's place depends on that side alone, so a hash join can use it.
- `casts.rs` turns the list round. It checks every cast that the query has not written, in lists and structs too, but for those below arithmetic, an aggregate or a function such as `sqrt`. The rules for "needs all digits" and "is small" are gone.
- `nan.rs` replaces each NaN where it is made.

| option | why not |
|---|---|
| Compare as floats, and fail if that rounds | `time > (SELECT avg(time) …)` is ordinary, and would fail for times in nanoseconds |
| Compare as `decimal(76, 38)` | It lacks `1e-300`, the infinities and NaN |
| Go by a float's bits | `0.1` would differ from the decimal `0.10` |
| Replace NaN where it is compared, as `zeros.rs` does for `-0.0` | Comparisons, sorts, groups, joins, `min`, `greatest` and a dozen functions of lists would each have to remember it |
| Make `0 / 0.0` an error | It breaks queries that 0.10.0 answered, and `'inf'::double * 0` is a NaN too |

**Wrong guess.** A large literal was to count as a float if a float is shown with just its digits. Then `x = 1.2345678901234567e18` was false for an `x` from that very literal. It now counts as one if it has a point or an exponent, and the other side is a float.

**Cost.** A query that puts a `bigint` above 2^53 among floats, as `coalesce(time, 0.5)` can, was rounded and now fails with the cure in its message. A decimal among floats that are not written out now gives a `double`. A comparison by places, and the pass over each calculated float, cost time. An attempt to measure that on a busy machine failed: three runs of one query took 10 to 30 s on the old debug build, and 17 to 33 s on the new. A column beside a small written number, as in `depth > 1.5`, needs no places.

**Tests.** In `dialect.rs`: `there_is_one_nan_and_it_is_greater_than_every_number`, `a_float_is_compared_exactly_with_any_other_number` and `a_number_among_floats_keeps_its_value_or_is_an_error`. The last group of `written.sql`, and the drawn forms with the type `n` or beside it. DuckDB itself rounds such comparisons, so its side casts the float to `hugeint`.

**Runs.** The written queries and those of every form fail on the old code. On the new, 1,500 queries from the seed 3,000,000 on, with the tree's seed 8, had no difference and no refusal. DuckDB could not judge one. An earlier run differed at the seeds 2000765 and 2001443, both by a new form that gave `array_sort` a null. It puts nulls first, as in 0.10.0, while DuckDB puts them last. The form now has none.

**What is left.** `lag(x, 1, 9007199254740993)` of a float fails with DataFusion's words about literals, and not with ours. `avg`, `median` and the percentiles of a large `bigint` are calculated with floats, and round.
