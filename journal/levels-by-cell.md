# Levels that are cut by time and sorted by cell

**The design is fixed, and its core is in `crates/engine/cells`. Nodes now write it: see [jobs-by-cell.md](jobs-by-cell.md), which covers steps 0 to 2. [paths-by-cell.md](paths-by-cell.md) covers step 3.** On real blocks the jobs cost 0.1 to
1.6 µs a node, and 1 µs more for each node that is stored as Arrow columns. The median cold path takes 3 to 5 rounds. Nothing here has
run against today's levels on the same traffic, so which of the two stays is still open.

Read the crate's `lib.rs` first. It defines *cell*, *top* and *run*. [What remains](#what-remains) is at the end.

## The problem

On nine small machines the levels of eight of fourteen shapes lag by over a minute ([limits-of-the-lag.md](limits-of-the-lag.md)).
Spans end at nodes, while data arrives by time. So every level rereads as much history as a span took to grow, and a backlog
makes that worse. These are single runs of 0.9.0, for each appended node, with keys. They include the network.

| | log, bytes | levels, µs | bytes read | bytes written |
|---|---|---|---|---|
| `old-forks` | 80 | 0.03 | 2 | 0 |
| `search` | 79 | 0.4 | 94 | 7 |
| `islands` | 81 | 2.2 | 218 | 119 |
| `relay` | 89 | 3.6 | 304 | 121 |
| `shuffle`, before level 10 | 106 | 2.8 | 368 | 93 |

The roofline is one decoding and one encoding: about 0.47 µs where all is trunk. No memory holds a long piece of each of
640,000 lineages, so there it takes two passes. [An earlier design with windows](levels-against-windows.md) lost because a job
held its whole input, and waited for the one before. Here a window waits for nothing, and a merge streams.

## The design

1. **Ingest labels each entry** with its cell. It promotes an entry whose cell is crowded or whose parent is stale.
2. **A window** sorts 4 s of blocks by cell. It leaves out the promoted stays, which are called *loose*.
3. **Sixteen runs merge into one, twice.** A merge looks ahead to see which branches go on, and drops dead ends.
4. **A bushy cell has routes,** from an id to the pages of its path and to the node above them.
5. **Long chains end up as copies,** which are today's spans, byte for byte.
6. **The spine** lists, for a cell, the path's earlier cells.

It began as a [model](levels-by-cell/model/src/main.rs) with blocks of its own, which measured 0.6 to 1.6 µs. The model left five
questions open. They were settled in the crate itself, which builds in seconds, so that the numbers are those of real code.

## Method

    cargo run --release --example cells_speed -- SHAPE --writers 42 --windows 280

It has one thread and no network. Blocks are real ones of 94 nodes, with towers, trails and keys. Every path is checked, ids and
payloads, against the tree's definition. [runs.txt](levels-by-cell/runs.txt) has the arguments and the output of most runs.

- Times are CPU times on an AMD EPYC with a load of 100 to 400 on its 32 cores, without LTO. One run differs from the next by up
  to a third. Bytes, reads and rounds do not vary.
- Most runs have 10 to 400 writers in place of 4,000, so fewer lineages of the real speed. Paths are at most 62,000 deep.
- Rounds start at the leaf's head, with the files' indexes cached. A walk through the heads stands in for the spine, and is
  counted as one round and no read. Finding the leaf's head and reading the indexes are not counted.
- Reads and bytes are medians of 40 leaves, with all keys and events. *Blocks* are read besides the *reads*.

## What it costs

The first two jobs are medians of three runs of 40 windows. The second merge is one run of 280. Bytes are of all three jobs.

| | window, µs | first merge | second merge | all | bytes read | written | stay stored |
|---|---|---|---|---|---|---|---|
| `late` | 0.53 | 0.16 | 0.01 | 0.7 | 97 | 45 | 1 |
| `search` | 0.65 | 0.27 | 0.07 | 1.0 | 103 | 55 | 4 |
| `islands` | 0.55 | 0.44 | 1.13 | 2.1 | 139 | 154 | 70 |
| `relay` | 0.92 | 0.52 | 0.97 | 2.4 | 150 | 158 | 71 |
| `relay` with no copies | 0.92 | 0.52 | 0.10 | 1.5 | 150 | 132 | 44 |
| `shuffle` | 1.00 | 0.54 | 1.20 | 2.7 | 164 | 164 | 74 |
| `scatter` | 0.90 | 0.63 | | | | | |
| `hubs` | 0.76 | 0.29 | | | | | |
| `sleepers` | 0.68 | 0.55 | | | | | |

So the target of 2 µs holds where all is trunk only without copies, and the network is still to be added. `search` costs 2.5
times what it does today. In its profile, ZSTD has about half of the jobs' time, and faulting fresh memory in has a quarter.

One window of 4,000 writers took 0.77 µs in `search` and 0.87 in `relay`. It held 532 and 955 MiB, before its output. Promotions
at the start left out 25% and 6% of the nodes, so a steady one is that much larger.

Labels add 0.3 bytes a node to the log in `search`, 1.1 in `wide`, 4.5 in `shuffle` and 7 in `relay`.

| a cold path after 280 windows | depth | reads | blocks | rounds |
|---|---|---|---|---|
| `search`, a fresh leaf | 13,476 | 24 | 7 | 4 |
| `search`, an older leaf | 9,607 | 6 | 5 | 3 |
| `search`, an older crash | 9,622 | 6 | 1 | 3 |
| `islands`, a fresh leaf | 26,510 | 14 | 7 | 3 |
| `relay`, a fresh leaf | 4,503 | 11 | 24 | 4 |
| `relay`, an older leaf | 3,110 | 2 | 1 | 3 |
| `shuffle`, a fresh leaf | 2,646 | 11 | 11 | 3 |

## The decisions

### Routes in place of exits

In the model, each entry of a bushy cell carried its path's last node in each run, so that all runs could be asked at once. The
model took those *exits* from the true path. Ingest would have had to know where runs begin, by a clock shared with the jobs, and
to store about 100 bytes in an entry (estimated).

But promotions bound a cell, and so its routes in one run are small. A climb reads them whole from every run, side by side, and
follows them in memory. It takes the model's 4 rounds, and **ingest knows nothing of runs**. A window may be any set of slots, and a
parent may even come a window after its child. Routes of over 512 KiB ([now 8 MiB](large-cells.md)) are read a page at a time, at a round for each run.

### A cell that outgrows a job

`best` and `beam` spend their promotions at once, and one cell then holds everything. A merge *sweeps* a cell of over 3M nodes: it
reads the pages backwards, and keeps the paths to the pinned nodes and to 4,096 of the newest. These runs have no promotions.

| first merge | µs | read at once, MiB | kept | an older leaf's blocks | its rounds |
|---|---|---|---|---|---|
| `best`, 400 writers, held whole | 0.08 | 413 | 2.4% | 0 | 3 |
| `best`, swept | 0.02 | 8 | 0.4% | 0 | 3 |
| `beam`, 200 writers, held whole | 0.91 | 205 | 91% | 0 | 4 |
| `beam`, swept | 0.05 | 8 | 2.0% | 34 | 5 |
| the same, ending in mid-beam, one window ahead | 0.07 | 8 | 4.8% | 42 | **22** |
| the same, five windows ahead | 0.05 | 8 | 2.0% | 31 | 5 |

- **The sweep needs to see who survives.** With one window ahead it lost the trunk, and fresh leaves took 35 rounds. So a merge that
  `has_giant` should wait for sixteen windows ahead. A beam that narrows less often than that will have holes.
- A sweep's memory is the sampled paths, and not a fixed number. It starts no new path after 1.5M nodes.
- A window still holds a giant whole. That took up to 1.6 µs a node.
- Promotions are still needed. Without them, one leaf of `rerun` took 278 blocks and 30 rounds, against 25 and 4. The worst fresh
  leaf of `search` with 400 writers took 32 blocks and 8 rounds, against 8 and 4.

### What is nearly all dead ends

One mechanism serves crowds and old parents: a promoted stay is not stored at all. A block that has only such stays is not even read
past its head. The first three rows have 400 writers and last 96 s. The last has 42, and lasts 12 minutes.

| share that windows keep, and their µs | `comb` | `old-forks` | `wide` |
|---|---|---|---|
| a parent is stale after 64 s | 34%, 0.34 | 88%, 0.52 | 0%, 0.07 |
| after 8 s | 23%, 0.39 | 39%, 0.45 | 0%, 0.08 |
| and a rollout that a batch's end cuts stays loose | 3.2%, 0.07 | 23%, 0.24 | |
| the same over 12 minutes | 1.8%, 0.07 | 3.6%, 0.07 | |

**`slow` pays for this.** Its parents are up to a minute old, so its paths spend 32 promotions at their start. After 40 minutes a
fresh leaf took 22 reads and 40 blocks in 3 rounds, against 23 and 2 in 5 rounds with no promotions. It does not grow after that,
since such a path earns no more. If it matters, let the spine's row hold the loose stays' nodes, whose blocks its job reads anyway.

### `search` must not get dearer to query

The second merge stores a chain of 2,048 nodes or more with `span::encode`, and the index says where each frame is. So the query
crate's `Span`, its caches and its way from cache to socket serve it unchanged. In `search`, 88% of a fresh path of 13,476 nodes
came from copies. The rest is at most the newest 18 minutes, where today it is whatever lies below the last level-14 node.

| second merge | µs | bytes written |
|---|---|---|
| `search`, no copies | 0.06 | 3.8 |
| `search`, copies that repeat the common kinds | 0.07 | 4.2 |
| `relay`, no copies | 0.10 | 44 |
| `relay`, copies | 1.00 | 47 |
| `relay`, copies that repeat the common kinds | 0.97 | 71 |

So copies are free in `search`, and the largest cost where all is trunk. `Plan::copies` is the scheduler's choice. Begin with copies
only where the first merges kept under half of their nodes, and let the queries' p99 in `islands` and `relay` decide.

**Still at risk:** a fresh leaf reads up to 17 windows. With 42 writers a warm node took 7 reads and blocks for one. With 400 it took
19, since 40 queries do not warm that many cells. Only the real cluster can say what 200 queriers see. If it is too dear, add a merge of
four windows before the first, at about 0.3 µs (estimated).

### The ends of paths that people ask for

A window *pins* the nodes that its caller names, and the pin stays through every merge. In `search` an older crash takes 1 block, its
own, where another leaf takes 5 and up to 18. On a trunk that was read before, it takes 2 reads in all. One node in 100,003 had a crash.
Tops are pinned too, since a merge sees one cell and cannot know whether the next goes on. So is the parent of a loose stay.

### Blocks with no labels

Without promotions, a cell is named after the nearest level-14 ancestor, which every whole tower has. So `Labels::from_towers` labels a
block of 0.9.0, with one more head for each thin entry. A child of an old node inherits that cell, and begins no new one. Such a
history may have giant cells, and is then rebuilt as in the rows above that have no promotions: right, but slower in `rerun`.

## Options that lost

The first five were measured or estimated with the model.

| option | why |
|---|---|
| Labels that follow the first child | `late` changes label at every node |
| FSST, or a ZSTD dictionary, for each node | 41 and 42 bytes against ZSTD's 25, and slower to encode |
| One merge of 64 runs | saves 0.4 µs in `shuffle`, but a path takes 138 reads in place of 46 |
| Dropping every branch that looks dead | with parents up to a minute old, paths took 23 rounds |
| Building on demand | 70 s for a deep `shuffle` path |
| Cells that begin at fixed depths | pages would be more even, but a tower cannot name that ancestor, so old blocks get no labels |
| Windows that drop stays with no child yet | not built: in `slow` that is every stay, and a window cannot know a cell's pace |
| A crowd of 10,000 nodes a second, for 40,000 | in `search` with 400 writers, a fresh leaf took 18 reads against 12, in runs of different lengths |

## Wrong guesses

- *The tops are a large enough sample for a sweep.* A cell that is just giant has 11 in the run ahead. A test lost a crash's path.
- *Counting entries finds crowds.* Long stays would make a giant of lineages that all last. It counts nodes.
- *`comb` is free once old parents are skipped.* A fifth of its nodes follow the end of a batch, and so have a fresh parent.
- *Looking further ahead does nothing for `beam`.* The first runs said so, because 64 s is a multiple of its 16 s.
- *Columns cost 0.15 µs, and repeating kinds 0.25.* Together they cost 0.9, with the decoding that moved pages are spared.

## What remains

Paths are under `crates/engine`. Steps 1 to 3 can run side by side, once the few lines of step 0 have landed. Until step 1 lands, the
others use `Labels::from_towers`, which they need for old blocks anyway. `cells/tests/cells/kit` is a small working version of each:
`log.rs` of step 1, `runs.rs` of step 2, and `query.rs` of step 3.

### 0. What the others share

- A setting that picks the levels of a new tree, kept in its descriptor (`base/src/base/settings.rs`, `base/src/format/descriptor.rs`).
- A folder and a manifest (`base/src/format/names.rs`, and a new `base/src/format/cell_runs.rs`). For each run the manifest has its tier,
  its slots of each partition, its least and greatest second, and its files. For each file it has the number, the range of cells and
  `index_at`. It also has the spine's `Table`, and `Jobs`. Copy `taken` and `begin` from `LevelsManifest`.
- `Head::labels`, as plain bytes that may be absent, since `base` cannot name this crate's types.
- A new crate `runs` between `storage` and `ingest`, for steps 2 and 3. `cells` stays free of I/O.

### 1. Labels in ingest

| file | change |
|---|---|
| `base/src/format/block.rs` | store the labels. Stamps take the rest of a head, so the labels need a flag before them. Heads of format 10 must still decode |
| `base/src/skiptree/packed.rs` | carry a parent's label and second with its ancestry. For an old block, use `Label::from_tower` |
| `ingest/src/ingest/build.rs` | call `Crowds::enter` for each entry, siblings too. Keep one `Crowds` (768 KiB) for each busy tree, and divide `Rules::crowd` by its owners |
| `ingest/src/compact/merge.rs` | `Block::join` must call `Labels::extend`. Do not join a block that has labels to one that has none |
| `admin/src/retention/thinning.rs` | a pruned block drops its labels, and is then labelled from its towers |
| `docs/internals/formats.md`, `node/tests/formats` | the layout, and a fixture |

The parent's second comes from its block's stamp, or from the clock where it has none yet. A parent that misses the cache is stale, so its
child is loose, and needs of it only the depth and the debt. A table of rollouts' depths, at 0.07 bytes a node, could then spare the parent's
block (`model/src/parts.rs`). That table would need the debt too, and the child would have no tower.

### 2. The jobs and the manifest

New files in `runs`, after `levels/src/levels/{root,schedule,builder,progress}.rs`. They are called from `ingest/src/compact/{mod,visit}.rs`,
and `storage/src/jobs/{collect,garbage,driver}.rs` must know the folder.

- A window takes slots, as `levels/src/levels/build/marks.rs` does. Stamps give a merged block's positions. End it at 4 s, or sooner by the
  slots' bytes, so that `Window::memory_bytes` stays within the node's budget. Give it the tree's crash kinds as `is_asked_for`.
- A backlog makes more windows, and not larger ones. An idle tree must not make one every 4 s.
- A merge is due at 16 runs and one ahead. Cut it into ranges of cells of about 256 MiB of input, by the indexes, and let any node claim one.
  Join the neighbouring addresses of `Merge::wants` into one request, read a step ahead, and run `take` with `Runtime::compute`.
- A merge's time grows with the nodes of its largest cell. It holds all pages that it has decoded for a step, about 250 MB for a crowd's worth.
- Keep a replaced file until no query can hold it. On `Damaged`, drop that run and mark its slots as not taken.
- A tree of 30 billion nodes has about 20 runs of the last tier. A slow or long-lived one needs a third merge, which is the same code.

### 3. The spine and the resolver

**The spine** is a `Table` with a row for each top in `Written::tops` of a merge. Its key is the cell and the top, since two cells may share a
hash. A row lists the path's stretches above the top: for each the cell, or that it is loose, its last node, and its seconds. A job reads the
top's head, takes the row of that node's cell, and adds a stretch. Where that row is absent, it goes on up by heads and climbs. For paths of
millions of nodes, end the list at the nearest level-18 top, and follow the tower from there.

**The resolver** (`query/src/query/resolve.rs`, `piece.rs`, `path/{load,recipe,prefetch,step}.rs`) does what `kit/query.rs` does:

1. Read the leaf's head. Start the climb in its cell, the spine's row and the trail's blocks together.
2. Start a climb for each stretch of the row, in the runs whose seconds overlap it. For the leaf's own cell, ask the last tier only once the
   row has said when the cell began.
3. Where a climb stops below its top, read that node's block and climb again. With no row, do the same at the top. A young cell has
   none yet, and nor has a loose stay under another. The figures above count one round for those, so they flatter `old-forks` and `slow`.
4. A piece of a copy becomes a `SpanCopy` and so a `Nodes::Span`. Other pieces need a new `Nodes::Page`. `check_gap_free` stays the proof.

Cache indexes, `Routes` and `Page`s by `Address`. They need `memory_bytes` for that. An index has one fence for each page of 192 to 16,384 nodes,
and is decoded whole. That is too much for a large tree that is all trunk, so page it, or keep the files small. `ancestor.rs`, `across/union*.rs`
and `recall.rs` also use spans. Old spans stay readable: a resolver asks them for ancestors that are older than the first run.

### 4. Checks, pruning, backups and the simulation

[repairs-by-cell.md](repairs-by-cell.md) says what was built.

| where | change |
|---|---|
| `admin/src/verify/levels/` | open each page with `Page::open_whole`, hold its nodes against their blocks, and follow each route. A repair drops the run, and retakes its slots |
| `admin/src/repair/recover/{give_up,rewrite,thinning}.rs` | drop every run and row that may hold a node that was given up. **This one is about answers:** a run must never bring such a node back |
| `admin/src/retention/{pruning,outline}.rs` | build a pruned tree's runs afresh. `Window::add` passes over gaps |
| `admin/src/backup/` | runs are derived, so treat them as the levels are treated, and let a restored tree retake all its slots |
| `base/src/format/inspect.rs` | print the manifest. The files' own formats are in this crate, above it |
| `crates/sim` | tiny `Rules` as in `cells/tests/cells/trees.rs`; the stories `queries/{levels,repairs,path_costs}.rs` for both designs; a tree of 0.9.0 that is restored, and one that is pruned |

A rebuild from merged blocks cannot read by slot cheaply, since a merged file holds hours of slots. It should sort one file at a time into
windows by stamps, and merge those. That has not been tried.

### 5. Compare, and keep one

Run both designs alternately on all shapes, with `compare-shapes` and `compare-reads`, and then on nine machines. `search` must not lose its
p99. The loser goes to `rivals/`. If it is today's levels, their builder, the exchange, and ingest's marks and anchors go, and spans stay readable.
