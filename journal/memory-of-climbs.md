# What a query holds of the levels

In 0.10.0 a climb read all that it wanted at once, and kept it until its path was resolved. None of that was counted. One path of 10 KB took up to 5.4 GiB, and twelve ends of paths took 855 MiB of 512. The bugs are in
[climbs outside every budget](bugs/climbs-outside-every-budget.md), [a round for each gap](bugs/a-round-for-each-gap.md) and [unions after compaction](bugs/unions-too-large-after-compaction.md).

**A climb now makes room for each part before it asks for it, and leaves a cell to the blocks if there is no room or if they are cheaper.** No format has changed, so this holds for the levels of 0.10.0 too.

## Where to count

Only the last of these was built. The others were rejected by the sums shown.

| option | why not, or why |
|---|---|
| Charge each query's place | A place has 3 MiB, and a path of 400,000 nodes in rows has 3.2 MB of outlines besides its indexes. All deep paths would take turns in 32 places, although they share those parts |
| A queue in the pool | Its share is of what the other queues leave. So a busy node would send the main job to the blocks, which makes it busier |
| Count only what is held and has left the cache | That is exact, but it cannot be known before the read |
| One table for the node, in which each part counts once | Two hundred queries for one path reserve it once, and all get the same copy. It has half as much as the pool, and a query gets half of that |

Nobody waits for that table, so it cannot deadlock. Requests in flight have a queue of their own, whose holders wait only for the store. So this adds a way of counting, and takes none of the five away.

## Routes

Routes decode to about 35 times their stored size. A climb still reads all of a cell's routes in a file ahead, to save a round for each run. But they now stay packed, and only the page that is needed is opened. One query reads ahead a third of what it may hold. Past that it takes a round for each run.

## When blocks are cheaper

An index has no depths, so a climb cannot pick the pages of a few nodes. Probing for them would cost a round and more code. Blocks already find any range in a few rounds, so a climb is only made if both of these hold:

- It reads no more bytes of other nodes than the blocks of its own nodes could have.
- If the query needs no events, the pages' bytes for one block's nodes are at most 32 KiB, or 2 MiB in all. A page of rows cannot be read without its events.

In the simulation, the faults on a path of 3,400 nodes of 20 kB took 59 reads of 68 MB in 5 rounds. They now take 320 reads of 92 kB in 22 rounds. Without levels they take 16 rounds. So the rule trades rounds for bytes, and at 400,000 nodes those bytes would have been 8 GB.

## The main job

    rootline bench --dir DIR --program PROGRAM --shape SHAPE --nodes 2M --depth 100k --writer-changes 100 --settle 20 --writers 100 \
      --samples 6 --ingest 1 --query 1 --compact 1 --memory 3GiB --phases cold

0.10.0 loaded each tree and asked first, and the new build then asked of the same files. These are mean reads for rare kinds / all events, in single runs at a load of about 60.

| | `search`, 0.10.0 | new | `relay`, 0.10.0 | new |
|---|---|---|---|---|
| new node | 73 / 98 | 83 / 92 | 83 / 104 | 88 / 106 |
| running node | 29 / 41 | 26 / 35 | 33 / 50 | 34 / 47 |

So the reads are about the same. **But a new node took a round or two more,** 6 or 7 against 5 or 6. That may be because the second cluster had restarted, and its owner had no heads in memory. The run that was to show this timed out on the busy machine.
With trees that each build loaded for itself the rounds differed by one at most, either way. The reads then differed both ways: the new build's means were a third to a sixth in `search`, and 20 to 65% more in `relay`.

## Wrong guesses

- *Seed 3750900025799 became slow through the rule for waste.* Its compact node has 1 MiB, which left a query 13 kB, and 34,629 climbs found no room. The room now has a floor of 2 MiB. The rule has kept its allowance of 2 MiB for questions about many paths, whose gain was not measured by itself.
- *`the_last_nodes_of_a_path_cost_a_small_part_…` fails because a climb reads its whole cell.* With the rule it still failed with 9 of 120 rounds of seeds. A range near the root climbed the leaf's own cell only to pass it, and one request read 31 kB of bodies that lay between eight small outlines. The rule now counts the nodes that are passed, and the bytes of whole requests. All 120 rounds then passed, with the test unchanged.
- Seed 3000000000007 failed with "the seal cuts a batch". A writer tests its seal with an append that must be refused. That was on its way when the store went back past the seal, and the model did not know its node. The model now does.

## What remains

- Pages whose events compress very well pass both rules, and are still decoded for a query that needs no events.
- A query that has no room for a long path resolves about 24,000 depths at a time, so its rounds then grow with the length.
- A union's second try has only what is left of the query's 120 s.
