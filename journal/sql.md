# SQL with windows along paths

**State:** `crates/sql` answers queries on anything that implements its trait `Snapshot`. Only a tree in memory does, in
its tests. No program links it. [What remains](#what-remains) lists the steps, and the first must come before any server
takes a user's text.

## The problem

Each new question has needed a new parameter. 0.9.0 cannot read a JSON field, name the last fault before each crash, or
tell which faults were still active. An export to DuckDB serves only a small tree, and recursive SQL is hard to write:
the tutorial's took 173 s on a tree 400,000 deep.

## The contract

    rootline sql TREE QUERY [--format text|json|jsonl|csv|parquet] [-o FILE]
    tree.sql(query)                 # an Arrow table; Rust likewise
    POST /v1/trees/{tree}/sql       # the body is the query; the reply is JSON or Arrow

It needs the read right, and takes one `SELECT`. It reads one snapshot, is as fresh as a path, and is whole or an error.

| table | columns |
|---|---|
| `nodes` | `id`, `parent`, `depth`, `key`, `committed` |
| `events` | those, and `seq`, `kind`, `time`, `body` (null if it is not UTF-8), `bytes` |
| `path_to(ID)`, `under(ID)` | `events`, on one path or in one subtree |

`body->>'field'` and `body->'field'` read JSON. The window `path` has the rows from the root down to the current one, and
`subtree` those of its node and below. Both take `PARTITION BY` and `FILTER`, and serve `count`, `sum`, `avg`, `min`,
`max`, `bool_and` and `bool_or`. `path` also serves `first_value`, `last_value`, `array_agg`, `lag` (without `FILTER`) and
`ROWS N PRECEDING`. A window sees the rows that pass `WHERE`, and finds their nodes by the columns `id` and `seq`.
`crates/sql/tests/sql/questions.rs` has seven worked questions.

Where the contract was silent:

- Rows with the same `id` and `seq` are peers, and each sees the others. Without a column `seq`, all rows of a node are
  peers. A function that needs an order refuses peers within one partition, when it meets them.
- Columns that `USING` joins count as one `id`. Two of `seq` are refused for `path`. A null `id` is refused.
- `depth` and `seq` are signed, so that `a.depth - b.depth` cannot wrap. `seq` counts all of a node's events, from 0.
- A whole-number `sum` over a tree window is exact, or an error. DataFusion's own `+` wraps.
- `->` checks the whole text, so a truncated document gives null. Of two equal names the last counts, and an index may
  be negative, both as in PostgreSQL.
- `DISTINCT`, `IGNORE NULLS` and `ORDER BY` in a tree window are refused. So is a tree window in a correlated subquery,
  since DataFusion makes that a join, which could move its filter above the window.

## Decisions

### The store is three calls

`parts(scan)` splits a scan, `read(scan, part)` gives Arrow batches, and `ancestors(ids)` gives each selected node's
nearest selected ancestor. A `Scan` has the table, the columns, the kinds, and `under` or `path_to`.

A part is bytes, like an export's token, so another query node can read it. `ancestors` takes ids and not a scan,
because a window's rows may come from any filter or join. Ids say nothing about order, and the tests shuffle them.

### A window is one node of the plan

| way | verdict |
|---|---|
| Rewrite it as a recursive query | Not built. It takes a round for each level, which is what took 173 s |
| A window function of DataFusion's kind | Not built. Its evaluator cannot wait for the store |
| Mark the call in the syntax tree, let DataFusion resolve and type it, and then swap the plan's node | Built |

The node holds its rows, lists them in preorder, and gives each the row before it on its path. `PARTITION BY` splits that
forest in one more pass. Every aggregate is then one pass down or up, and all calls of a `SELECT` share one `ancestors`.

Apart from one sort by id the time is linear, with two exceptions. `array_agg` takes as long as its lists are.
`ROWS N PRECEDING` takes about 2 log N joins for a row, through skew-binary spans along the current path. Subtracting the
row that leaves the frame would be linear, but fails for `min` and is inexact for floats. The usual two-stack queue is
linear on one path, but a tree can make it flip at every fork. On a path of 400,000, a frame of 100,000 took 127 ms
against 83 ms for a sum without one.

### A workspace of its own

Everyone builds with `--workspace`, so a member would put DataFusion into every build. It would also turn on
`canonical_extension_types` in `arrow-schema` for all crates. It leaves `serde_json` without `preserve_order`. Its lock
file began as a copy of the main one. `scripts/test` has a stage `sql`, which `--quick` leaves out.

### Text is `Utf8`, and not `Utf8View`

A view shares its buffers, and DataFusion's operators count a whole buffer for each batch that points into it. `Utf8` is
counted exactly, and is what the clients already get. The price is that a window's operand may hold 2 GiB of text at
most. Views were not measured.

## What went wrong on the way

- **Two table functions gave one answer.** `SELECT (SELECT count(*) FROM under(2)), (SELECT count(*) FROM under(4))` gave
  3 and 3, for 3 and 1. DataFusion names both scans `under()` and takes them for equal. Each call is now a table with a
  name of its own.
- **`path` is a keyword,** and the parser lets none begin a window. `OVER path` parsed, and `OVER (path ROWS …)` did not.
  The token is now made a plain word.
- **A filter without columns moves below a custom node.** `WHERE random() < 0.5` outside a window changed its counts. A
  limit that is never reached stops it.
- **A mistake in a subquery was reported at the wrong place,** since the parser backs up and tries the text as a join.
  After a failure each subquery is parsed alone, and the error that lies furthest wins.
- **`recursive_protection` is not enough.** Twenty nested subqueries overflowed a thread's 2 MiB, unoptimised, and so did
  one of the long texts in the tests. A query is now polled on a stack of 64 MiB, and its text has limits.
- **`CUBE` of 22 columns** did not end within a minute, and DataFusion ignores `TABLESAMPLE` in silence. Both are refused.

## How it is checked

`walk.rs` makes a random tree and a random query for each seed, and compares every row with a walk up from it. The tests
run 400 seeds, and 20,000 passed once. Three planted bugs, in the frame, the partitions and `subtree`, failed at seeds 27,
0 and 0.

## What it adds to the build

All on a machine of 32 cores whose load was between 40 and 230. CPU times are user and system.

| | CPU time | size |
|---|---|---|
| dependencies, unoptimised, as the stage `sql` builds them | 6 min | |
| clippy, from nothing | 3.5 min | 350 MB on disk |
| an edit of the crate, and its tests linked, unoptimised | 25 to 35 s of wall time | |
| dependencies and the crate, `--release` without LTO | 48 min | 1.2 GB on disk |
| the crate and its tests alone, `--release` | 5 min | 129 MB, stripped |

It needs 216 packages, of which 59 are new to the project. The rest, such as Arrow and tokio, would be shared, so the
figures are upper bounds. 0.9.0's program has 98 MB, stripped. LTO was not tried. The main workspace optimises its
dependencies even for tests, so there DataFusion would cost nearer 48 min than 6, unless its packages are exempted.

## A first timing

`cargo test --release timing -- --ignored --nocapture`: one thread, five runs, at a load of about 70. The campaign has 2M
nodes with one event each: 10% faults, and 0.9% each of crashes, passes, snapshots and elections. The times include the
test tree's own scan, and its `ancestors`, which passes over all nodes. They say nothing about the store, and DuckDB was
not timed.

| query | median, ms | range |
|---|---|---|
| `SELECT 1` | 0.5 | 0.3 to 5.4 |
| the scan alone: faults and crashes | 38 | 37 to 43 |
| faults by their JSON's `type` | 53 | 53 to 61 |
| crashes within 200 steps of a slow disk | 155 | 141 to 225 |
| crashes after a snapshot, with no election between | 90 | 70 to 112 |
| crashes while a member is paused | 164 | 156 to 179 |
| pairs of faults never tried within three steps | 409 | 383 to 464 |
| crashes by the number of cut links | 186 | 170 to 211 |
| the share of crashes below each type of fault | 177 | 160 to 208 |
| `count(*) OVER subtree` for all 2M nodes | 664 | 597 to 796 |
| `sum OVER path`, 400,000 deep | 83 | 72 to 91 |
| `min OVER (path ROWS 100000 PRECEDING)` there | 127 | 107 to 150 |

Nothing has been profiled.

## What remains

1. **Bound what DataFusion does not count.** `Limits` covers joins, sorts, groups, windows and the answer, and the time
   between two batches. It covers neither planning nor one call of a scalar function. Nine functions that make large
   values are left out, and the text has limits, but these short queries still ran past 8 s with a limit of 3 s, or
   aborted at 4 GB of address space:
   - 40 `WITH` tables, each `SELECT x + x AS x` from the last, with a filter on `x` at the end
   - `nullif(coalesce(…, 1), 2)` nested 20 times, or `(… BETWEEN false AND true)` nested 40 times
   - `replace(…, 'x', 'xxxxxxxxxx')` nested 10 times

   A join that repeats a long body through one batch is not counted either. A list of such cases will never be whole. Run
   each query in a child process that has a limit on its memory, and is killed at its time limit or when its caller
   leaves. `Snapshot`'s calls carry only plain data and Arrow, so they can cross a pipe. That also keeps a window's passes,
   which yield only between calls, off the threads that serve paths.
2. **Join the main workspace.** If that child is a program of its own, this crate can stay apart. Otherwise make it a
   member behind a feature of the server, and keep it out of `crates/sim` and `--quick`. Until then, keep its version and
   its Arrow equal to the main workspace's by hand.
3. **Implement `Snapshot` in the engine,** beside `query/across/export.rs`:
   - `parts` is `export_plan`, whose tokens already name a region or a small subtree. `path_to` is one part, read as a path.
   - `read` is `Scan::run`, with a `Selector` of the kinds and `Wanted::Under`. `committed` is `Hits::stamps`.
   - `seq` counts the events that the selector drops too. Check that `Hits` and excerpts can give that.
   - `ancestors` is new. For few ids use the skiptree, as `precursors.rs` does. For many, reduce each part to its entries
     and its selected nodes, side by side, as pruning's first step does, and join the reductions.
   - On a pruned tree, give `removed` or mark the answer as thinned. Errors come back whole as `Error::Snapshot`.
4. **Serve it:** the route with the read right, the fair queue, and `Limits::memory` from `--memory`. `Invalid`, `Memory`
   and `Time` are not retryable. An `Answer` is whole and in memory, and is no longer counted once it is returned. Ids
   pass 2^53, so JSON needs the same care as elsewhere. Then the command, both clients, and the page's box.
5. **Push more down.** Only kinds and columns reach the scan. Still to come: a text in `body`, `committed`, `time`, `key`,
   `id = …`, and `count(*)` by kind from the stored totals. A scan has no statistics, so a join holds its left side,
   however large.
6. **Spread it.** A `read` that asks another node, and tries a third if that fails, needs no change here, as long as it
   gives no row twice. Sending the filter and a partial aggregate with the part needs `datafusion-proto`, or the query's
   text. A reader now takes every nth part, and should take the next free one.
7. **Shrink the window.** It runs on one thread, and reserves 128 bytes for a row, an estimate, beside two copies of its
   operands. So 100M faults need over 12 GB. `array_agg` builds a list for every row, even if a filter then keeps only crashes.
8. **Errors without a place:** a value that fails a cast, wrong arguments to a function that the text calls twice, and a
   table's name in single quotes. The limits on expressions, `SELECT`s and `CUBE` name the query's start.
9. **Write the guide,** whose recipes CI runs, and use SQL in the tutorial. It should say that `body->>'ms' > 2000` fails
   on `2.5` unless it is cast to `double`. Add SQL to `rootline chaos`, and move search, counts, outcomes and `preceded_by`
   onto the shared scan.
