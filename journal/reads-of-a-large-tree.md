# Where a large tree's paths spend their reads

On [30 billion nodes](machines-of-0.10.0.md#the-briefs-tree) a cold path took 12 rounds and 330 reads. **In a scaled tree, about half of the reads are for the promotions below the path's last trunk. The number of runs hardly matters.**
One change cuts 6% of the reads. The largest part is not cut, no round is saved, and nothing was run again at full size.

## What the records say

- **A fifth of the reads were hedges:** 15,200 of 76,600 in the first burst, and 17,700 of 82,000 in the second. So a path needed about 300 reads on average, and not 380.
- **Every path was promoted as often as its budget allows,** once in 4,096 nodes. That follows from the rules, and was not recorded: each of 36 owners takes 1,100 nodes a second for a crowd, and one writer's turn has 55,000.
- **The job that makes rows and trunks ran all the time.** There is one at a time, and in the last fifth of the load it took 20 to 54 s, which is 3,500 to 9,000 depths. (The logs name only its stage, which the spine's merges share. I took the long jobs that follow one another.) It takes 512 tops as a sample, and makes 128 trunks at most.

The records have no reads by sort, so the rest is from a model.

## The scaled tree

[A patch](reads-of-a-large-tree/scaled.patch) divides the depth, the cells, the promotions' budget and the pages by eight, and takes 150 lanes for 1,082. Every entry is in a crowd. Four runs make a merge, and the second tier is never merged.
The rows' job waits 2.5 s and makes up to 12 trunks, which keeps it about as many turns behind as at full size. These are real processes and not the simulation, so that the benchmark's own generator could be used.

    SCALED=1 rootline bench --dir t --nodes 29052000 --depth 50k --writer-changes 500 --compress --load-rate 150k \
      --store-profile instant --ingest 1 --query 1 --compact 2 --memory 3GiB --phases load
    PYTHONPATH=tests/repro ROOTLINE=rootline python journal/reads-of-a-large-tree/cold.py t

[The script](reads-of-a-large-tree/cold.py) asks for the rare kinds, with keys, of 17 paths on a node that has just started. Then it asks for 34 more, one after another. It counts distinct reads, so no hedges.

| mean reads | cold | one after another |
|---|---|---|
| blocks, with the archive's pointers and files' indexes | 71 | 22 |
| runs: indexes, routes, pages | 13, 9, 13 | 3.5, 5.4, 7.9 |
| trunks | 28 | 2 |
| spine | 9 | 1 |
| manifests and the like | 19 | 0 |
| all | 162 | 42 |
| rounds | 9.7 | 5.9 |

A cold path takes about 80 reads, and 10 to 12 more for each promotion that no trunk covers. There are about seven of those on average. Each has a loose stay, which takes a page of each run of pointers, a file's index, the head and the keys. Then its cell takes an index, routes and a page or two.
A path whose first row named one promotion took 96 reads, and one with twelve took 235.

**The guess was wrong.** A path does not read 16 runs. Trunks hold all of it but its end, and a row's times lead each cell there to one or two runs. Merging the second tier would save nearly nothing.

The model has half the cold reads of the large tree, and the same 42 when warm. It has 8 partitions for 72, shorter tables, and only rare kinds. It does not show the large tree's slowest 1%, with 1,270 reads. That is what a path with no trunks at all would take.

## Each change by itself

All rows are from the same files and leaves. The counts vary by about one read from run to run.

| | cold: reads | kB | rounds | one after another: reads | kB | rounds |
|---|---|---|---|---|---|---|
| before | 162 | 1,491 | 9.7 | 42 | 324 | 5.9 |
| **1. Old ancestors skip the recent runs** | 153 | 1,419 | 9.8 | 42 | 323 | 5.9 |
| 2. Ask for trunks that were made after the row | 157 | 1,465 | 9.6 | 39 | 308 | 6.1 |
| both | 148 | 1,396 | 9.5 | 40 | 314 | 6.1 |

1. A lookup of a block read an index of each of its partition's recent runs, beside the archive. An ancestor is older than the leaf, so if the leaf is older than those runs, they now wait for the archive's answer. **This was kept.** It should gain more with more partitions, since paths then share fewer of those indexes.
2. A row is seldom written again, so it may list a stretch in pieces that has a trunk by now. The query can first ask for the row of that stretch's end. Few such stretches have a trunk, and the others wait a round for nothing. It is only in the patch.

The patch has a third change, which was [tried and kept later](#the-rows-that-others-go-on-in). A row ends at a node of level 19, whose own row goes on. If that node's cell is tiny, no job makes that row, and queries go on from a stale one.
That happened in my first load, whose rows' job did not wait. Its cold paths took 221 reads and 15 rounds. I estimate one such node in a hundred at full size.

## What would cut the largest part

The first and the last were [tried later](#the-rows-that-others-go-on-in) in a simple form.

- **Put a loose stay's nodes where its cell is,** once that cell has lasted. It would save more than half of a promotion's reads, and needs no lookup of a block.
- **Promote half as often.** That halves the part, but a cell of this tree would then near the 3 million nodes of a giant.
- **Let several jobs make trunks,** so that they lag by less. Even with no lag a path ends 16,384 nodes below its last high node on average, which is four promotions.

## The rows that others go on in

**Making the missing rows takes a cold path under such a node from 33 rounds to 11. Copies of loose stays gain nothing, and nor does a quicker job. The usual path is as it was.**

[A second patch](reads-of-a-large-tree/trials.patch) scales the tree alike, and `TRIAL` chooses its changes. Six trees were loaded side by side on 32 cores. Each was asked for 50 cold paths, and then for 50 one after another.
Every tree draws its own levels, and each was loaded once. So differences of a fifth mean nothing.

| `TRIAL` | cold: reads, mean and most | of blocks | of runs | of trunks | rounds | one after another: reads | of blocks | rounds |
|---|---|---|---|---|---|---|---|---|
| none | 125, 210 | 47 | 20 | 30 | 10.1 | 39 | 21 | 7.0 |
| `stays`: a loose stay of a lasting path gets a trunk of its own | 125, 235 | 38 | 26 | 34 | 9.6 | 38 | 16 | 6.5 |
| `stays-all`: so does every loose stay in a new row | 128, 219 | 35 | 32 | 37 | 10.7 | 36 | 12 | 6.7 |
| `quick`: the rows' job waits 0.6 s, and not 2.5 | 136, 236 | 53 | 25 | 32 | 11.7 | 63 | 36 | 7.7 |
| `short`: rows end two levels lower, so that a path has about three ends | 235, 318 | 144 | 32 | 29 | **32.9** | 38 | 20 | 5.8 |
| `short-ends`: the same, and the job makes the ends' rows | 162, 275 | 65 | 34 | 32 | **10.9** | 51 | 26 | 6.7 |

- **The ends' rows were kept.** An end has no row if it is loose or its cell is tiny. Then its stretch gets no trunk either, and every cold path below it searches the blocks for each promotion. So it is not one path in a hundred that suffers, but all the paths of some trees.
  The story `a_row_that_many_others_go_on_in_is_made_however_small_its_cell_is` finds 18 of 36 ends without a row before the change, and none after it. I did not look whether the tree `short` lacked one, so that cause of its 33 rounds is inferred.
  The job makes at most one more row for each end. A stored tree gets the rows once it gains a top below that end.
- **Copies of stays** took 4,600 and 10,300 more objects, beside 500 trunks. They save a fifth to a half of the reads of blocks, and add some of trunks. The total does not show it, and the cell beside each stay takes as many rounds as before.
- **A quicker job** does not help, since the slow one already made 509 of the 520 trunks that were due. Whether it falls behind at full size is still not known.

What stands in the way is the same: a cold path has about ten rounds, and over half of its reads are for the blocks and cells below its last trunk. Nothing here was run at full size, or on another shape.

## The query node's CPU

A release build from before these changes was profiled for 12 s in `search`, with 10 million nodes, 8 queriers and 100,000 appends a second, at a load of 70.
The kernel had 46% of the samples, and its copy into the sockets 12%. No function of Rootline's own had over 0.7%, and the cache's lookups had 2.5% together. So nothing was changed.
