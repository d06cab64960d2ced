# Rounds in the archive

**With the first two changes below, a cold path to an archived leaf takes 7 rounds in the simulation, where it took 11. With many partitions and long tables it takes 11, where it took 17. The target there was 9, and is missed.**

## The problem

A path's end takes three steps: the leaf's block, its trail, and the trail before. Each step met a partition's manifest, the index of its pointers, a page of those, a file's index and the head, one after another.
So a large tree took 11 or 12 rounds, against 5 for a small one ([where-the-time-goes.md](where-the-time-goes.md)).

## The changes

1. **A pointer says where its stream's heads lie.** They are neighbours in the file, so one read beside the index has them all. The index then cuts them, and each is checked as before.
   A head that does not pass is read by itself. So a wrong hint costs only time, and the tables' sum leaves it out.
2. **A cold query opens all partitions' pointers together,** as soon as the manifest of the leaf's partition shows an archive. That is done while the leaf is being found. A tree without an archive pays nothing.
   Runs of more than four files or lists are left out.
3. **Files of pointers are read whole up to 512 kB,** and not 128. [This was dropped](#what-was-dropped).

## Each by itself

The stories `a_cold_path_in_…` of `queries/path_costs.rs` write a path of 6,000 nodes that changes its writer and its file every 20. Every request takes 300 ms, so the time gives the rounds.
These are means of 16 paths on a node that has just started, with the range of the rounds. Requests are the distinct ones. Bytes include hedges, which a store so slow provokes, so they say little.

| | 8 partitions, tables read whole: rounds | requests | kB | 24 partitions, pages of four pointers: rounds | requests | kB |
|---|---|---|---|---|---|---|
| before | 10.5 (8-11) | 61 | 574 | 17.0 (16-18) | 94 | 524 |
| 1 alone | 8.6 (7-9) | 60 | 571 | 15.0 (14-16) | 94 | 521 |
| 2 alone | 8.8 (7-9) | 63 | 569 | 13.0 (12-14) | 134 | 267 |
| both | **6.9** (6-7) | 62 | 498 | **11.0** (10-12) | 134 | 288 |

The stories' tables are tiny, so they do not show the third change. It should keep trees of up to about 100 million nodes in the left half of the table, and not 25 million. That is estimated from 4,000 writers and 16 bytes a pointer.

## What they cost

| change | bytes | memory |
|---|---|---|
| 1 | About 5 more for each pointer, of which a file has one for each stream. A lookup reads all of the stream's heads in the file, if they have at most 96 kB | Those heads are cached. A decoded pointer has 40 bytes, and had 32 |
| 2 | The manifests of partitions that the path does not touch, and up to 8 MB of pointers for a tree. What is at hand is not read again | As much of the cache of indexes |
| 3 | Up to 384 kB more for a file, or about 4 ms | The same |

Runs that were archived earlier have no hints, and gain only from the other two.

## What was dropped

`aged_tree` allows a week-old tree 1.3 times the rounds of a day-old one. With all three changes they took 8.7 and 11.8, or 1.36 times.

I first blamed the second change, which then opened all files that the root names, and limited it to runs of four. That gave 8.7 and 11.8 for 8.8 and 11.9, so the guess was wrong.
Without the third change they take 10.1 and 11.9. So it only helped the young tree, by 1.4 rounds in that scale model, and did the old one no harm. It was dropped to keep the test's bound as it is.
To have it back, give `Pointer::settings` four times the `whole_file_bytes`, and let `Files::front` ask the row's settings. All these figures are with spans.

## Why not 9

At 30 billion nodes a partition has some 300,000 pointers (estimated), too many to read ahead. The rounds are then the descriptor, the manifest and the pointers' index, a page and a head for each of three steps, and the last blocks' keys: ten.
The story often takes one more, probably because its pages are so small that a pointer is often on the next. No tree of that size was run.

Nine needs the keys to lie beside the heads, or a trail that reaches the marked anchor, which would save a whole step. Both change the blocks' format.
