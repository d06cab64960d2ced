# Keys' index rows

## The problem

Users give every node a key, and no benchmark did. With keys, a node's index row was 21 bytes, and the archive's table was levelled: it rewrote a row
about five times in each level. Once a busy log became a full run at once, that table gained 450,000 rows every 2.5 s, and its merges moved **155 bytes a node
each way in the first 70 s**, more than the log and the runs together. After a month it has 6.7 levels.

All byte counts here are from `bench --shape search --keys` at 375,000 nodes/s on two partitions, which is each partition's real rate, for 70 s. They are single
runs on a machine with three times more threads than cores, so trust the counts and not the times.

## The row

One page of 1,024 rows, of a run of 450,000 nodes from 500 streams, after ZSTD at level 1:

| bytes a row | rows in turn, as differences | byte by byte across the rows |
|---|---|---|
| 126-bit hash | 21.0 | 18.6 |
| 62-bit hash | 12.0 | **10.3** |

The floor is about 8: 45 bits for the step between two hashes, and 19 to say which node. In `bench`, whose streams are in step, a row went from 19.5 bytes to 8.5.
Packing bits would win the rest, for more code. A filter adds 1.5.

A row is still three numbers, with 0 for the second, so nothing else that handles rows has changed. Old and new rows of one key differ in that number alone and
lie side by side, so the lookup asks for both terms and meets the same pages.

With 62 bits, a lookup in a month's 4 million million keys meets a stranger once in a million. So the key is read from each block that a row names. For a
key of one node that costs the reads that its path needs next. **For a key that a million scattered nodes share it costs a million reads**, where 1,000 pages did.
Ingest could give a whole hash to keys that it has seen lately, but that would not catch a key that comes once a second. A test has two real keys with one hash,
found with 2^31 tries.

## Tiers against lookups

A partition has a million runs after a month. By arithmetic, at 9 bytes a row and 8 partitions, with lists cached and two reads for a run:

| runs merged at once | rewrites | bytes a node, each way | runs of a partition, mean | reads for a key |
|---|---|---|---|---|
| levelled, 8 times apart | 30 | 270 | 7 | 110 |
| 2 | 20 | 180 | 10 | 160 |
| 4 | 10 | 90 | 15 | 240 |
| **8** | 6.7 | **60** | 23 | 370 |
| 16 | 5 | 45 | 37 | 600 |

Each rewrite moves 27 MB/s for good, and a lookup happens when somebody asks. Eight is the least that leaves room under 100 bytes read.

| bytes a node, read / written | before | after |
|---|---|---|
| archiving | 19.5 / 21.3 | 8.5 / 10.4 |
| table merges | 155 / 155 | 7.3 / 7.1 |
| their CPU, µs | 1.44 | 0.15 |

The shorter row alone would have given 76, so the tiers gave a factor of ten and the row one of two. All stages came to 101 / 143, of which 82 read are the levels'. Over 120 s it was 122 / 148, and 104.
A month adds about 53 to each.

## One mechanism

The table had young runs that merged whole, and below them levels that took a few files at a time, with four sorts of merge and a mode for catching up. Now there are
only runs. Two at a time make a levelled table and eight a tiered one, so the levels' and the pointers' tables keep their few runs.

| decision | options | why |
|---|---|---|
| a long merge | slices of the key space side by side; or one job after another | A job merges about 3 million rows a second, and a tier gets 190,000. Tiers and partitions already run side by side |
| files that a job has half used | a cursor, and read them again; or store their rest | Then inputs and output are plain runs at every moment, and lookups, backups and collection know nothing of merges |
| files that no other run touches | keep them, as the levels did; or rewrite them | Keys are random, so there are none. The levels' tables move 0.07 bytes a node either way |
| filters | always; never; up to 8 million rows | A file's filter is 196 KB, its index 5 KB and a page 3 KB. A filter pays only if it stays cached, and a month's are 6 TB |

## A lookup

Its floor is 18 reads in three rounds: a key may be on any number of nodes, so each of 8 logs is probed and its manifest read again, then come one page and one block.
**Ten reads cannot be had** while a lookup is as fresh as a path. Medians of 21 on a warm node, with 7 million nodes in 8 partitions:

| | before | after |
|---|---|---|
| a new key, idle tree: ms, reads, MB | 119, 46, 0.46 | 113, 44 to 49, 0.21 |
| of those reads, the proof | 25 | 25 |
| the same beside 375,000 nodes/s | not measured | 265, 259, 2.4 |

The rest are one page of each recent run, and beside writers one of each slot. Filters for recent runs would save 20 reads on an idle tree. On a busy one each lookup would meet
new filters of 670 KB, so they were not built. What would help there is to ask each owner, which has its log in memory. That is left.

**A union of 1,000 keys** looked each up by itself. It now reads the wanted pages of each file twelve at a time, and caches none. The reads include the paths':

| reads, MB, the node's CPU in s | long rows, key by key | short rows, key by key | short rows, together |
|---|---|---|---|
| idle tree | 10,900, 181, 3.8 | 9,700, 91 | 5,100, 105, 2.2 |
| 1,000 others next | 1,100, 14, 0.6 | 1,500, 13 | 1,300, 68, 0.9 |
| beside writers | 14,900, 320, 4.1 | 30,000, 303 | 1,800, 150, 1.5 |

The middle column ran at another time, with longer logs. Times ranged from 1 to 9 s with the machine's load: beside writers and side by side, 2.0 s became 1.2 s.
The second row is the price of not caching.

## The aged tree

Its path had 9 nodes and its keys were few. It now has a key on every node, paths of 2,049 nodes through all three stored levels, and counts bytes. A year of real
runs is 12 million, so it is scaled, and the scale decided more than I expected:

| model | an append's bytes against the first day's | what was wrong |
|---|---|---|
| 32 nodes a run and rows a file | 1.9 after a month | The tables of pointers and spans made most of the bytes. In production they make 0.1% |
| 128, and lists of 64 | 1.7 after a year | Lists were two deep, so a path took 1.30 times the rounds. The longest merge overflowed the record of garbage, and 4% of the files waited for a listing |
| lists of 256, and a grace of 2 s for garbage | | It overflowed again. The store had no delay, so 190 jobs ended within any grace |
| the usual grace, and a store that takes up to 20 ms | 1.3 after a month | Too kind: the log was merged less often, so there were fewer runs |
| no delay, and jobs 16 times as large | **1.6 after a year** | A path takes 1.2 times the reads and 1.3 times the bytes. Its rounds grow 1.27 times, against an aim of 1.25, probably since the first day has no lists |

A node that has just met a tree already read the index of each level's lone files ahead. Doing the same for a run that is one list took a year's path from 16.0 rounds to 15.2, or 1.20 times
the first day's, and the year now passes. A node's memory had counted the simulator's ended tasks, up to 400 KB by chance. It no longer does.

In keyed `search` on separate machines, over 170 s, archiving read 8 bytes a node and wrote 10, in 0.20 µs, and the tables' merges 10 and 9, in 0.26 µs. That is a sixth of compaction's CPU, and was left alone.

## Wrong guesses

- I took the smallest runs for the most recent. A repair wrote a large run of new rows, found the damaged ones in a small old run, and built the level above from those.
  A repair now asks every run.
- A merge first read one file of each run at a time. That is enough at 131,072 rows a file, but a simulated seed with files of two rows did not catch up in time.
  It now reads ahead by memory.
