# A tree of 0.9.0 goes on with runs

**An old tree keeps its spans for its old nodes, and only new appends get runs.** Converting the whole tree is built and tested too, but it made cold paths
take 22 to 28 rounds where the spans took 3 to 7. So it is used only as the repair, or when `ROOTLINE_REPLACE_SPANS` asks for it.
[large-cells.md](large-cells.md) has since traced those rounds, and removed them for trees of this size.

## The problem

Every released format has spans, and nothing is to build them any more. An old tree must keep its speed from the first minute, a child of an old node
must be as fast as any other, and a fleet of idle trees must not swamp the cluster. Old blocks have no labels, and so no promotions.

## The design

| file | job |
|---|---|
| `runs/src/write/history.rs` | notes the slots that spans cover, which are the *history*. If need be, it has them sorted, and then deletes the spans |
| `query/src/query/old_spans.rs` | takes a path's old part from the spans, and its new part from the runs |
| `admin/src/verify/old_spans.rs` | reads every row and every copy of the spans, for their checksums |

- **The leaf says where its path leaves the spans.** Ingest no longer picks anchors, but each entry inherits those of its old ancestor. So both parts are found
  side by side, and neither resolver knows of the other. The earlier plan was to hand over at the first ancestor that no run has, which takes more rounds.
- **The manifest of the runs has all the state.** The descriptor only says whether the tree ever had spans, so a new tree never asks for them.
- **The history is sorted** if the spans' manifest is lost or damaged, if `verify --repair` has found other damage, or if the spans lacked over 1,000 slots of a partition.
- **It is then taken from its start, beside the new appends.** The earlier plan took the newest slots first. But a merge needs the runs before it, and the spans serve until the end anyway.
- **A node sorts one window of history at a time.** Other trees wait in a queue, and make no request meanwhile.
- **The spans go only once the runs have every slot,** and not while a window has left out a damaged block. They may have its only sound copy.
- **A thin entry needs the head of its base for its label.** A window reads those in bulk. A query needs only one, where it used to read those of all the block's entries.

## Method

    journal/from-spans-to-runs/measure rootline-0.9.0 rootline search FOLDER before converted fresh old-live new-live

0.9.0 loads 12 million nodes with keys, 100,000 deep, in about 20 s. There is one node of each role, with 2 GiB. Every answer is checked.
**These are single runs, on 32 cores with a load of 80 to 270.** The new program is a test build, and 0.9.0 is a release. So the counts can be compared, and the
CPU times only roughly. Cold figures are medians of three paths with all events, on a node that has just started / one that is running.

## Keeping against converting

| | cold rounds | cold reads | warm reads | warm CPU, ms | stored, GB |
|---|---|---|---|---|---|
| `search`, 0.9.0 | 7 / 3 | 130 / 64 | 2.7 | 4.5 | 0.87 |
| its spans, read by the new program* | 6 / 2 | 140 / 64 | 2.5, 6.7 | 4.4, 8.1 | |
| converted, from whole runs in half-sized windows | 7 / 2 | 381 / 238 | 1.5 | 6.9 | 1.29 |
| converted, from slices | **25 / 22** | 306 / 221 | 0.7 | 4.3 | 1.29 |
| loaded by the new program | 5 / 2 | 203 / 103 | 1.0 | 5.2 | 1.30 |
| `relay`, 0.9.0 | 7 / 4 | 172 / 88 | 18 | 14 | 2.13 |
| its spans, read by the new program* | 7 / 4 | 169 / 60 | 9, 36 | 9, 28 | |
| converted, from whole runs in half-sized windows | **30 / 27** | 223 / 106 | 36 | 59 | 1.36 |
| converted, from slices | **28 / 25** | 221 / 120 | 26 | 38 | 1.48 |
| loaded by the new program | 5 / 4 | 145 / 41 | 20 | 50 | 1.49 |
| `shuffle`, 6 million nodes, 0.9.0 | 7 / 4 | 194 / 110 | 4.6 | 7.4 | 1.19 |
| converted, from whole runs in half-sized windows | 9 / 4 | 121 / 46 | 10 | 32 | 0.73 |

\* While it converted. The first warm figure is of one querier for rare kinds over 90 s. The second is of the usual mix for 10 s, which may have left the node colder.

No converted tree had enough windows for a merge, so these are the last windows of an idle tree. They would stay so for good.

**The likely cause is giant cells.** In `search`, one window's largest cell had 1.6 million of its 1.7 million nodes, and a file had 73 pages of routes. Routes that large
are read a page at a time, and a path takes a round whenever it changes run. No trace confirms that. A merge would sweep such a cell, which suits `search`. But where
thousands of lineages from one root all last, it would drop most of them. That was not measured. Promotions spare a new tree both.

With 60,000 appends a second under the old leaves for 40 s, the spans served the old part and a conversion ran meanwhile:

| | warm rounds, p99 | warm reads | warm CPU, ms | acknowledgements, p99 ms |
|---|---|---|---|---|
| `search`, 0.9.0 | 3 | 4.3 | 6.2 | 299 |
| the new program | 4 | 5.3 | 8.6 | 301 |
| `relay`, 0.9.0 | 4 | 19 | 14 | 309 |
| the new program | 6 | 22 | 22 | 381 |

## What converting costs

| for a node | CPU, µs | bytes read | bytes written | requests a million | the compact node's peak, GB |
|---|---|---|---|---|---|
| `search` | 1.0 | 49 | 44 | 49 | 1.04 |
| `relay` | 1.7 | 73 | 55 | 123 | 0.97 |
| `shuffle`, from whole runs | 1.8 | 50 | 54 | 108 | 0.67 |

That is without merges. Converting 200 small idle trees of 0.9.0 went at the sweep's pace of about one a second, with about 90 reads, 8 writes and 5 listings for each
second, and no lag. A tree that keeps its spans needs less. 10,000 trees were not tried.

## Wrong guesses

- *A converted tree is as fast as a new one, since its cells have the same tops.* See above.
- *The rounds come from windows that end at another time in each partition.* Cutting old runs into slices by time brought the warm CPU down by about a third, though the windows
  doubled in the same step and the load fell. It saved no round, and the larger windows made `search` far worse. Slices stay, for any rebuild of runs that are over a minute old.
- *The conversion stalls.* Its threads have the lowest priority, and got a tenth of a core on the loaded machine.

## What remains

- **Giant cells,** before conversion can be the default and the spans' reader can go. A climb could read a file's routes whole once it comes back to that file. A window could promote old crowds itself.
  A restored tree of 0.9.0 has no spans, so it has this weakness today.
- One lost file of spans has the whole history sorted. That is slow for a large tree, and its paths may be slower afterwards.
- An old tree does not vouch for old parents by their depths alone, since such a child would lose its anchors.
- Every descendant of an old node carries its two anchors, at an estimated 10 bytes an entry.
- Nothing tests spans that were far behind, or a recovery that gives up merged nodes of a tree with spans. A test deletes both manifests, as that does.
