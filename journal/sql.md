# SQL with windows along paths

**State:** every ingest and query node answers SQL, in a child process, from a scan on that one node.
[What remains](#what-remains) lists the next steps, of which the largest is to spread the scan.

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

### A query runs in a child process

DataFusion counts the memory of joins, sorts, groups and windows, and yields between batches. It counts neither planning
nor one call of a scalar function. In the node's own process these short queries ran past 8 s with a limit of 3 s, or
aborted at 4 GB:

- 40 `WITH` tables, each `SELECT x + x AS x` from the last, with a filter on `x` at the end
- `nullif(coalesce(…, 1), 2)` nested 20 times, or `(… BETWEEN false AND true)` nested 40 times
- `replace(…, 'x', 'xxxxxxxxxx')` nested 10 times

Such a list is never whole, so the node starts `/proc/self/exe` for each query, and kills it when the query's future is
dropped. The child has no environment, closes what it has inherited, and may open nothing more (`RLIMIT_NOFILE` is 0).

| bound on its memory | verdict |
|---|---|
| A cgroup | Not built. A container or the hardened unit in deploy/ may not make one |
| The parent watches its resident size | Not built. It overshoots by whatever is touched between two looks |
| A counting allocator | Not built. It is unsafe code on every role's hot path |
| `RLIMIT_AS` | Not built. The child has 1.8 GB of addresses with 18 MB of heap in use |
| `RLIMIT_DATA`, set to what is mapped once the threads run, plus the budget | Built. mimalloc must be told not to map its arenas writable in advance |

A failed allocation aborts, and the parent tells that from other aborts only by Rust's message on standard error.

The budget comes from the queries' pool, which is 19.5% of a query node's `--memory`. One size would allow either few
queries or only small ones. So a query begins with an eighth of the pool, and starts again on the same snapshot with half
of it. It then does its first part twice. Growing the limit on request would avoid that, but only counted memory can ask.

### A scan is one stream of nodes

The plan was a part for each of an export's regions. The engine's shared scan already reads side by side, finds very rare
kinds by index rows, and walks small subtrees. Parts would have lost the last two, so the parent gives one stream, and
spreading belongs in that scan, where search and counts gain from it too.

The stream carries nodes as they are stored, and the child makes the rows. Arrow from the parent would repeat a key for
each event, which makes 64 MiB of one node. Each scan reads ahead by itself: with one allowance for a query, a join's
paused side could hold all of it.

### `seq` is exact only where a query can see it

Digests and excerpts hold only a node's rare events, so they do not know an event's place among all. An exact `seq` needs
the bodies of every block that has the kind. Yet each `OVER path` uses `seq`, and only for its order. So the plan is
searched for any use of its value, and without one the scan numbers what it has. The search errs towards exact: a plan
node that it does not know counts as a use.

### Ancestors come from leaps

`nearest.rs` reduces each block's head to ranges of ids that share their nearest chosen or outside ancestor, and follows
those with path compression. With fewer chosen nodes than the tree has blocks, it reads only their blocks, and climbs the
skiptree from where paths leave them. The threshold of 16 blocks for a climb is a guess, and was not measured.

### A default feature of the one program

A user's plain `cargo build --release` must have SQL, and everyday builds should not. Cargo cannot give both with the same
commands: `--workspace` selects all that a plain build does, and features only add.

| way | verdict |
|---|---|
| A second program for the child | `cargo install` and the files in deploy/ install one, and the two could differ in version |
| A thin top package that tests leave out | `clippy --workspace` still checks DataFusion, and its features still reach `hashbrown` and Arrow in every build. Two packages would make a `rootline`, and `cargo install --path crates/cli` would give the wrong one |
| A build script that runs cargo again in a release build | It compiles Arrow and tokio twice, and breaks packaging |
| The default feature `sql`, and `--no-default-features` for everyday work | Built. With the flag, every package has exactly the features that it had before |

`crates/sql` is a member whose content is behind a feature, so there is one lock file. In test builds DataFusion's
packages are not optimised, which needs a line for each in `Cargo.toml`.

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
- **`QUALIFY kind = 'crash'` was refused** unless it named a window itself, since DataFusion looks for the `SELECT`'s
  windows after it has replaced them by columns. The guide's simplest recipe found that. It now gets a term that names one.
- **The child had five open files, not three.** The shell that started the node had left two open. It now closes those.
- **`CUBE` of 22 columns** did not end within a minute, and DataFusion ignores `TABLESAMPLE` in silence. Both are refused.

## How it is checked

`walk.rs` makes a random tree and a random query for each seed, and compares every row with a walk up from it. The tests
run 400 seeds, and 20,000 passed once. Three planted bugs, in the frame, the partitions and `subtree`, failed at seeds 27,
0 and 0.

The story `queries/sql.rs` compares the engine's scans and ancestors with a walk of the simulation's model: in the logs,
in runs, in the archive, after a pruning, while later appends are merged in, and on a store that fails. Four planted bugs, in
`seq`, the snapshot's border, the climb and the leaps, each failed it.

## What it adds to the build

It brings 59 new packages. With `--no-default-features` it adds nothing.

| | time | size |
|---|---|---|
| the program, `--release` with LTO, from nothing, on 32 quiet cores | 319 s, and 112 CPU minutes | 306 MB, and 231 MB stripped |
| the commit before, there | over 240 s, when it was cut off | 0.9.0 has 98 MB stripped |
| DataFusion and all that it needs, `--release` without LTO, on a busy machine | 48 CPU minutes | |
| the same, unoptimised | 6 CPU minutes | |
| the same, clippy | 3.5 CPU minutes | |
| a first test build with the feature, after one without | 24 CPU minutes, with the program itself | 322 MB |

The last row is large because DataFusion turns on features of `hashbrown` and Arrow, so much else is built again. `rootline
--version` takes 9 to 10 ms. The whole of CI was not timed with it. It replaces a stage that built DataFusion apart.

## A timing end to end

`python/benchmarks/sql.py` on 8 quiet cores: 2,023,349 nodes, 616 deep, warm, with a `--memory` of 4 GiB, so four threads in
the child. These are the medians of three runs.

| | ms | DuckDB on Parquet, ms |
|---|---|---|
| a text in all bodies | 52, 51, 61 | 5, 6, 6 |
| faults by a JSON field | 85, 85, 91 | 14, 15, 16 |

Both miss the target of 1.5 times. Nothing was profiled. The start of a process is about 10 ms of each. The campaign has
few distinct bodies, which suits Parquet's dictionaries.

Each run was then cut off after 75 s in the question along paths. I first suspected a deadlock of ours. On a busy machine,
DuckDB's recursive query on the file did not end in 30 s, and took 0.27 s on a loaded table, which the script now uses. Ours
took 1.0 to 3.4 s there, unoptimised, and gave as many rows. So **that question has no figure from an optimised build.**
A window over all 2M events fits the 400 MiB.

## A timing of the crate alone

`cargo test --release --workspace --test sql timing -- --ignored --nocapture`: one thread, five runs, at a load of about 70. The campaign has 2M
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

This list is from before [the scans were spread](spread-scans.md), which did 1, the times and totals of 2, and chaos.

1. **Spread the scan** over the query nodes, inside the engine's shared scan, and move search, counts, outcomes and
   `preceded_by` onto it. `Found` is plain bytes, and a scan is a `Scan` and a cut, so both can travel. To send a filter and
   a partial aggregate too, use `Snapshot::parts`, of which the child now has one, and `datafusion-proto` or the query's text.
2. **Push more down.** Kinds, columns, ids and a text in `body` reach the scan. Still to come: `committed`, `time`, `key`,
   and `count(*)` by kind from the stored totals. A scan has no statistics, so a join holds its left side, however large.
   `under` a large subtree reads the kinds' events everywhere before it sifts them.
3. **Shrink the window.** It runs on one thread, and reserves 128 bytes for a row, an estimate, beside two copies of its
   operands. So 100M faults need over 12 GB. `array_agg` builds a list for every row, even if a filter then keeps only crashes.
4. **Errors without a place:** a value that fails a cast, wrong arguments to a function that the text calls twice, and a
   table's name in single quotes. The limits on expressions, `SELECT`s and `CUBE` name the query's start.
5. **Add SQL to `rootline chaos`,** and to the simulation's random seeds.
6. **Profile and measure:** the rest of `python/benchmarks/sql.py`, a cold node, a tree of a billion nodes, and the main job's p99 beside a query.
