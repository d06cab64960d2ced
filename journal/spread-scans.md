# Scans on all query nodes

## The problem

Every scan ran on the node that was asked, at 4.3M nodes a second for each core. So 30 billion nodes would take half an
hour on four cores, and counts were refused past 500M events. A search of 3M crashes for a text took over 130 s. SQL
took 10 and 6 times as long as DuckDB for a text and a JSON field, and none of it had been profiled.

The options marked "not built" were only reasoned about.

## Who drives

| way | verdict |
|---|---|
| The leader sends each share in a call of its own | Not built. A helper must resolve the path of `under` or `outcomes`, fill the memos of `preceded_by`, and start a process for SQL. It would do so for every share, or keep a session with a timer |
| A fixed share for each node | Not built. The slowest node sets the time |
| One long call invites a helper, which calls back for parts | Built. Its state lives in that call, with the usual admission and deadline. The only table is the leader's, and an entry ends with its query |

A part is a region, as in an export, and both now share `divide`. It is a file, or 16 where excerpts serve, and a tree has
about 4,096 at most. A node holds three to eight, by its share of the finished ones. With one at a time it would idle for
three rounds of the store in each.

A helper proves the cut with the token that `since` uses, so another incarnation or a restored history is refused by the
code that already does that. The rules for signatures and the census travel in the invitation. Without that, a change of
the rules would give one answer two meanings, and each helper would scan the whole tree for its own census.

## Exactly once, and the end of a scan

| way | verdict |
|---|---|
| Idle nodes repeat open parts, and the first result wins | Not built. It needs no timer. But the leader's own results would have to be held whole too, and counts would keep eight tables of groups where one was just within the limit |
| One holder for a part, and the leader takes parts back | Built. The leader passes its outputs on as they come, so it can stream any amount. It waits for a helper as long as its own longest part has taken |

The price is that nobody relieves a slow leader of the parts that it holds, and a helper that has failed is not invited
again. A helper whose result for a part passes 16 MiB leaves, since a scan that keeps so much is bound by its leader.

Helpers would hold a place on every node for the whole scan, so that the cluster had 16 places and not each node. So a
helper waits for none, and takes no more parts while one of its node's own callers waits.

Scans shared one queue of compute jobs with paths, and had up to 128 jobs in it. They now have threads of their own, ten
steps of niceness below those of paths, and SQL's process has the same niceness.

## What a helper does for SQL

| way | verdict |
|---|---|
| Only kinds, text and times, in the engine | Kept, as the first filter. Alone it sends every row of `avg(length(body))` |
| Fold equal rows into one with a count | Not built. It serves the guide's campaign, and no body with a number in it |
| Send the plan with `datafusion-proto` | Not built. It brings the file formats, and needs a codec for `->>` |
| Send the text, and plan it again | Built. The helper looks for the scan whose place and description are equal to the leader's. If it finds none, it does not help |

The last rule of the optimiser moves the filters, projections and partial aggregates above a scan into it. `now()` is
folded into the plan, so the leader's time is sent. A filter on a subquery's result stays with the leader, and dynamic
filters are off, since both change while the query runs. A sort with a limit runs on both sides.

A scan's threads take turns at one stream of findings, which replaces one reader and a repartition. Findings are now
columns, so `GROUP BY kind` no longer moves bodies through the pipe.

`count(*)`, of a table or by kind, comes from the tallies of the cut. The call `counts` cannot: each group names its
shallowest, first and newest node, which no tally has. It reads heads, on all nodes.

## Search

A search took candidates from index rows in id order, 4,096 at a time. Files are in the order of time, so each batch
touched many files for a few events each. Once the pace says that the page needs more candidates than a scan of the next
banks costs, it sweeps those banks. A sweep of the whole tree would be simpler, but a page of a large tree would then
never end. The constants of that estimate are reasoned, and not fitted.

## The profile

`perf` on a query node, for a count of an absent text in 12.4M nodes of the benchmark's tree. The machine had a load of
about 190, and the node used 250 ns for each node.

| | share |
|---|---|
| ZSTD | 32% |
| checking each payload's form, and parsing it again to match it | 23% |
| `memmem`, called for each event | 4% |

So the text is now sought in a block's bytes, and only the nodes that have it are parsed. A filter passes over a node's
events once and not twice, and a scan of all events copies a block in one piece.

With a text that every body has, the count took 550 ns a node, and **26% was `memcmp`.** Groups by kind had `&[]` for
their body. My reading is that glibc's AVX-512 `memcmp` makes a masked load from its dangling address, which is slow. The
empty body now points into the kind.

## What went wrong

- Helpers first took their process's memory with `try_take`, which never fits on a node whose least process is larger
  than its share. They would have declined in silence. A story that demands reads of each helper found it.
- The first story of a sweep never swept: its hits were dense enough for the candidates.
- The main measurement was lost. A run of `scans.py` on 335M nodes with 3M crashes, and of the main job beside a query, was
  cut off by my own limit of 200 s three times, with its output in a file. Why it took so long was not traced.
- The gains of the single changes are not measured apart.

## Figures

Both builds are without LTO. `sql.py --no-recipes` on 8 quiet cores, old and new in turn. Each is the median of a run, in ms.

| | before | after | DuckDB, in all six |
|---|---|---|---|
| a text | 45, 63, 73 | 51, 42, 42 | 4 to 10 |
| a JSON field | 80, 106, 132 | 87, 81, 97 | 11 to 20 |
| along paths | 106, 149, 183 | 127, 98, 125 | 117 to 194 |
| `--varied`: a text | 66, 72, 76 | 68, 74, 61 | 33 to 37 |
| `--varied`: a JSON field | 132, 140, 134 | 126, 124, 103 | 30 to 39 |
| `--varied`: along paths | 117, 145, 140 | 148, 116, 112 | 121 to 153 |
| `SELECT 1` | 11 to 18 | 12 to 16 | |

**That is no clear gain, and all three targets are missed.** DuckDB's times moved with ours, so the machine was not steady.
These queries were not profiled. My changes came from the profile of another tree.

`scans.py --store-profile instant` on 12.4M nodes, with four cores for each query node, at a load of about 10. Three runs, in seconds.

| | one node | four | nodes a CPU second, on one |
|---|---|---|---|
| SQL, a text in all bodies | 0.67, 0.57, 0.56 | 0.26, 0.24, 0.23 | 7.1M |
| SQL, aggregates of all events | 2.17, 2.05, 2.11 | 0.90, 0.92, 0.79 | 2.0M |
| SQL, counts by kind | 0.03 | 0.03 | |
| a search of about 59,000 crashes for a text | 0.03 | 0.04, 0.05, 0.04 | 155M |
| counts by kind | 0.09, 0.10, 0.08 | 0.06, 0.05, 0.05 | 40M |
| crashes after a given fault | 0.58, 0.26, 0.26 | 1.07, 0.46, 0.32 | 9.1M |

Four nodes are 2.4 times as fast, and the target is 3.5. The tree is small for that, with 67 files. `preceded_by` is slower on
four, probably since each helper fills its own caches. On a machine with a load of over 150, a count of an absent text took
1.9 CPU seconds, and 3.1 before, with LTO. Each is one run.

## What remains

1. **The story `a_helper_that_dies_…` has not been seen to pass whole.** Some rounds pass, and then its trap catches no read.
   No answer was wrong. With cells, it and `four_nodes_share_…` also asked under a root whose subtree was small enough to be
   walked, and they now take another root. But the first failed with spans too, where the second passed, and that was not traced.
2. **The low priority starves scans on a busy machine.** At a load of 190, the aggregates above got 2 CPU seconds in their
   process, and ran into the limit of 100 s. Measure the main job's p99 (`scans.py --main-job`), and then lower the niceness
   as far as that allows. It was 4 for scans and 8 for SQL's process, and is 14. [Now it is so only beside paths](priority-of-scans.md).
3. **Measure a large tree:** four nodes against one, and the search of 3M crashes.
4. **Profile `sql.py`'s queries.** `SELECT 1` is a third of the search for a text, so a process that is started ahead would help.
