# Letting campaigns end: close, prune and retain

**Close, the descriptor and the accounting are built. Prune and retain are a design here**, and their costs are estimates.
The stored fields are in `format/life.rs`, and differ from those below: a closed tree stays `Live`, and closing ends its epochs without waiting for a merge.

## The problem

The user adds 130 billion nodes a day, and in a trial campaign 72% of the nodes lay on no crash's path. The only way to shed them is to copy
the wanted paths into another tree. That changes every id, so links in tickets die, and a script that copies nothing and then drops the tree exits with 0.

## What is stored

One change of the descriptor carries all three commands. It is swapped, every node rereads it within seconds, and it outlives a drop.

| field | meaning |
|---|---|
| `created_ms` | for `trees --long`. Unknown for older trees |
| `state` | gains `Closing` and `Closed`, between `Live` and `Dropping` |
| `generation` | the folder that holds the partitions and levels. 0 is today's |
| `staged` | a pruning in progress: its generation, and the kinds and samples that it keeps |
| `pruned` | the kinds that are whole, the samples' rates, and the counts of nodes and events before |
| `policy` | `after`, and either drop or what to keep |

The descriptor must get a new version, and not a trailer. An older node that passed a trailer over would take appends to a closed tree, and would collect a generation that it does not know.

## Close

A drop already has the step that is needed: it ends each log with a closing fence, after which no append can commit, not even a stalled owner's. So `close` is a drop's
first two steps with another last one. `Closing` can be finished by anyone, as `Dropping` can. `Closed` is written only once every partition's floor is at its fence.

- An append that meets the fence rereads the descriptor and answers `closed`. A batch that is already saved must still get 200, or a writer whose reply was lost reports a loss that did not happen.
- Growth and new banks are refused from `Closing` on, in the same swap, so no partition appears without a fence.
- A closed tree's snapshot is its manifests. It needs no proof of a log's end, so its questions save two rounds.
- There is no reopening. Pruning depends on that, and a campaign that goes on can copy its paths.

## Prune

1. **Findings first.** Bring the table of bugs to the final cut for each kind that is kept or sampled, and for `crash`. Copy it to `trees/ID/findings`, which is not derived, so
   `verify` and backups cover it. A table names a cut and node ids but no file, so it needs no other change. Its samples join the kept nodes: 300 crashes of each bug and 1,500 controls.
   Then `causes` reads the same histories before and after. It also follows controls to the ends of their runs, so those runs are kept too.
   With other rules, kinds that were kept whole are counted again, and others are refused.
2. **Mark.** The seeds are the nodes with kept events, from the excerpts. Marks spread to ancestors. A parent is always committed before its child, so one pass over the runs from the
   newest to the oldest finds most, and a run that gains a mark after its turn is read again. A job takes one run, reads its heads, and writes its bitmap and, for each other partition, a sorted list of the parents that it needs.
   Marks only grow, so jobs may be repeated or run twice. The pass ends when a round adds none. A dry run stops here.
3. **Rewrite** each run's kept nodes into the staged generation. A job's sums of kept and removed nodes must add up to its input's. Blocks keep their ids and list their gaps.
   Towers, trails and anchors name only ancestors, and all ancestors of a kept node are kept, so no link changes. Stamps stay, so `first` and `newest` do.
4. **Build** the levels of that generation, and **verify** it, including that every kept node's parent is there.
5. **Switch** by one swap of the descriptor. The old generation joins `retired`, and is collected as a dropped tree is, after `--replica-lag`.

| case | answer |
|---|---|
| a crash at any step before the switch | the old generation is whole, and a staged one that no descriptor names is an orphan |
| a path across the switch | it meets a collected file, rereads the descriptor, and finds the same nodes. If its leaf is removed it fails, and never ends short |
| caches | a cached head may have removed nodes, so caches are keyed by generation |
| a removed id | its stream's row says that it was saved, and no block holds it: `removed`. A missing ancestor of a kept node is `corrupt` |
| a cursor or an export's part from before | refused, unless all its kinds were kept whole. Otherwise an export would be short without saying so |
| a backup across the switch | begins again, as when it is outrun. The next backup loses the removed nodes, so `prune` says so when it asks |
| counts and outcomes | exact for kinds that were kept whole, and refused for others |
| a kind that the tree lacks | refused, since a typo would keep nothing |
| pruning twice | allowed only for a subset of what was kept |

The worst case for marking is one deep path that changes partition at every step, since each round then climbs only a few runs. The levels already list a trunk's ids in order, so seeds that are deep should be
resolved as a union of paths, and only the rest by passes. That is the first thing to measure.

| not chosen | why |
|---|---|
| Pruning a tree that is still written | An append may name a parent that is being removed, from any owner's cache. That needs a barrier on the commit path |
| Deleting whole files only | Kept nodes lie in nearly every file |
| Marks of deletion that merges apply | Full runs are never merged again, and every query would pay for the marks |
| A path query for each seed | A million crashes 400,000 deep share most of their paths, and a union holds them in one node's memory |

## Retain

The tree's keeper finds a policy in its sweep, and sleeps until the tree could be idle for long enough. Then it closes the tree, and drops or prunes it.

No wrong clock may expire a tree early. The cluster's time never steps back, but it can step ahead for good, and so can the store's. So no difference of two timestamps decides.
The keeper instead counts idle time on its own monotonic clock, and now and then adds it to the descriptor, with the cut that it saw. A different cut resets the sum. A restart loses the part that
was not added, so errors only delay. That costs one swap for each tree with a policy, 64 times in its period. After closing, the keeper checks that the cut is still the same. If an append came in between, the tree stays closed, and the count begins again.

## Accounting: what is built

| part | choice | rejected |
|---|---|---|
| Named tokens | `name=` on the token's line | A hash of an unnamed token in the log. It would give weak tokens away |
| A line for each drop, mark and change of rules | One before the change and one after, in the node's log, outside its limit on lines | Only one after: a drop takes effect although its client hangs up or its store's reply is lost. An object in the store for each change would survive a stalled log, but needs a reader and its own retention |
| `trees --long` | The command describes 16 trees at a time. A description now has `last_write_ms` | One call for all trees, which would hold one node's admission for thousands of reads |
| `backup --all` | One tree after another, going on past failures | Side by side. One backup already fills the link |
