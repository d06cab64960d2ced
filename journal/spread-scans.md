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
- A release build at a low priority had not ended after 28 minutes at a load of 200, and was given up. So SQL's own
  process has still not been profiled, and the gains of the single changes are not measured apart.
