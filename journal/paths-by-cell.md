# Reading the levels that are sorted by cell

This is step 3 of [levels-by-cell.md](levels-by-cell.md). **A tree with cells now answers every question from its runs. A cold path takes
as few rounds as from spans, or fewer, but in `search` it takes 4 to 17 times the reads.** No p99 has been measured on a quiet machine, so
spans stay the default.

## The design

| file | job |
|---|---|
| `query/src/query/by_cell.rs` | keeps the known ancestors, and asks for each a row, a climb or a block |
| `runs/src/climber.rs` | picks the runs of a stretch's seconds, and holds what one query has read |
| `runs/src/read.rs` | reads indexes, routes and pages, and caches them by address |
| `runs/src/spine/`, `base/src/format/spine.rs` | the rows, and their building in windows and merges |

- **A row is made from blocks' heads, and not from runs.** So its exits are true ancestors even if a label is wrong. A top that is high
  enough is in the tower. A promoted one is found by a search through the towers, as in a skip list.
- **A row is found by a hash, so it may be another cell's.** It is trusted if its top is a known ancestor. Otherwise it is used only for
  depths that reach the leaf, where `check_gap_free` proves the whole chain. If that fails, the query starts again without guessing, and
  then from blocks. A story gives every cell the row of another.
- **A row ends at a node of level 19,** and has the tower from there up. So it has about 32 exits besides promotions.
- **A page's outline is cached apart from its bytes.** A query that held whole pages would hold 19 MB outside every budget. A step of a
  reply holds only addresses, and its pages are decoded within the room that it has taken, once for all who wait.
- **Pages are cut into steps at the leaf's tower and at tops,** as stays are. So relatives share their encoded parts.
- **A copy is a `Span`,** whose head is read in one request with its outline and its keys.

## Method

    ROOTLINE_LEVELS=cells rootline bench --shape SHAPE --nodes 3M --depth 100k --writer-changes 100 --settle 25 --writers 200 \
      --rate 60k --queriers 16 --warmup 15 --seconds 20 --samples 3 --ingest 1 --query 1 --compact 1 --memory 3GiB --phases cold,mixed

These are single runs without LTO, with every answer checked. The machine had a load of 100 to 180 on 32 cores, so wall times mean nothing,
and hedged reads swell the counts. **The trees are small and young: they had only windows, and so no merge and no copy.** Paths are about
90,000 deep. Figures are medians, for rare kinds / all events.

## Cold paths

| | new node: rounds | reads | running node: rounds | reads |
|---|---|---|---|---|
| `search`, spans | 5 / 5 | 94 / 130 | 1 / 3 | 28 / 51 |
| cells, with rows only from merges | 71 / 71 | 484 / 477 | 111 / 112 | 493 / 500 |
| cells, with rows from windows too | 10* / 6 | 1,923* / 589 | 3 / 2 | 491 / 461 |
| `relay`, spans | 8 / 10 | 258 / 353 | 2 / 3 | 33 / 51 |
| cells, with rows only from merges | 13 / 14 | 162 / 170 | 11 / 20 | 104 / 123 |
| cells, with rows from windows too | 7* / 6 | 221* / 183 | 2 / 2 | 100 / 93 |
| `islands`, spans | 8 / 9 | 229 / 360 | 2 / 4 | 27 / 40 |
| cells, with rows from windows too | 6 / 6 | 117 / 148 | 2 / 2 | 96 / 89 |

The starred samples came first, while the levels still lagged. The worst took 21 rounds and 6,266 reads.

## Warm paths

| CPU ms and reads for a query | spans | cells |
|---|---|---|
| `search`, load 100 | 3.2 and 0.8 | 8.1 and 0.7, before windows wrote rows |
| `relay`, load 100 | | 8.2 and 2.7, likewise |
| `relay`, load 170 | 9.7 and 13 | the run hit its time limit |
| `islands`, load 170 | 7.0 and 2.9 | 15 and 3.3 |

`search` with rows from windows hit its time limit too. Before that change its profile was flat, with no function of the crate over 1.5%.

## The worst gap: no row before the first merge

The plan had only merges write rows. But a tree that is loaded fast, or that stops early, never has 17 windows. And a path through crowds
is promoted dozens of times between two tops of its tower, which names none of those. Each took a head, the routes and the pages in turn.

Now a window writes the rows of up to 256 of its cells. A job also keeps every row that it finds lacking on its way up, which covers the short cells.

**It may delay the window.** After the fast load the lag in `search` passed 49 s, against 12 s before. But the machine was far busier, and spans
lagged by 25 to 33 s too. The 256 deepest tops all walked the same path, one cell after another, so they are now taken from all depths.
That has not been measured. If windows are still late, build the rows in a job of their own.

## What lost

**Probing all known ancestors side by side once two probes have found no row** ([patch](paths-by-cell/impatient-probes.patch)). In the story of a path with 30
cells and a lost spine, it took 39 to 47 rounds against 37 to 41, and 154 to 183 reads of blocks against 70 to 104. The runs with rows from windows had it.

## Wrong guesses

- *A cell with no row is rare, and costs one more head.* See above.
- *With tiny settings a story can bound the rounds.* A head in a tiny archive takes five, which hid the three of the runs.

## What remains

1. **Measure on a quiet machine,** for over 20 minutes, so that there are copies. No target for the p99 has been tested, and nor has that of 6 reads for a crash.
2. **The 500 reads in `search`.** They have not been traced. Loose stays are the likely cause, since each is a head and a body. Let a row hold their nodes,
   or let a merge store the loose stays that have lasted.
3. **A page is decoded and encoded for each new path,** where a copy is sent as it is. Interleaved shapes have no copies yet.
4. **A page has no times and no kinds,** so a filter cannot skip it. With cells, `cost_follows_the_answer_and_not_the_tree` fails on that.
5. **`Recall` does not keep pages or rows.** With cells, a union on a node with no cache took 2,068 requests, where its story allows 1,600.
6. The heads of copies are not held to `Spans::can_share`, so very many kinds may take too much memory.
7. A tree has one design. To go on with runs, a tree of 0.9.0 needs the resolver to hand its old ancestors to the spans' resolver.
8. `verify` does not check rows, and the seeds damage no run on purpose. The stories do.
9. Eight more stories of paths fail with `ROOTLINE_LEVELS=cells`. Six look for spans, one counts steps of compaction, and one wants a path that no level holds.

## A lost spine was asked for again and again

`a_deep_path_reads_few_blocks_in_few_rounds_and_the_spine_saves_most_of_those` allows 60 rounds without the spine. It took 71 with one of its seeds, and 61 to 84
with 13 of the seeds 0 to 99. Each cell's lookup waited anew for the same lost files. A query now remembers the segments that it could not read, and all 100 seeds pass.
Giving up the whole spine after two faults changed nothing, since a lossy table hides its faults. It would also have wasted the sound segments.
