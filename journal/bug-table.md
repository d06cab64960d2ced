# Counting bugs at a cost that does not grow

## The problem

`bugs` and `causes` must answer in 2 s warm and 5 s cold on a billion nodes with a million crashes, exactly and freshly. A scan reads every file's index and masks every crash. On such a tree it took 8.3 s and 28 s of CPU.

## The design

A summary has each bug's count, its first, newest and shallowest crash, and the 300 with the lowest hashes, and also the 1,500 such nodes of the whole tree. Summaries add up in any order. So one is stored with its cut, and a question adds a scan of the rest.

| choice | why | the other way |
|---|---|---|
| The cut is what has been merged, not a snapshot | Counts add up by slot, so only the sum has to be a snapshot. An update then reads no log | A snapshot makes a compact node follow every log. At 500,000 nodes/s a question made 800 to 1,300 reads, against about 70 on the idle tree |
| One object, replaced with `If-Match` | Any sound version is right, so it needs no claim, no garbage and no repair. It goes with the tree's folder | A manifest and files, as the levels have. That would pay only for very many signatures |
| Compact nodes and questions run the same update | Compact nodes cover `crash`, so the first question is quick. Questions cover other kinds, new rules and a lost table | Questions alone: the first takes 8.3 s. Compact nodes alone: a new message, and kinds that were asked for once would be kept up for ever |
| Steps of 1, 2 and 3 times the threshold for the keeper, other compact nodes and questions | Whoever is late finds the work done by one read | A claim, with its timeouts |
| The trigger is the manifests that a node already has | A small or idle tree costs no request | A chore that every merge requests |
| Ids only | `causes` can then take any kinds of fault. It reads their paths cold in 1.8 s | Each sample's last 64 faults, as first proposed: an estimated 8 MB, and thousands of path queries in the background |
| The table has the history of its cut, as a `since` token does | After a restore, the same slots hold other appends | The cut alone. With that check removed, a story counts crashes that the store has lost |

## How the cost grows

`signatures/growth.py DIR 10 90 900`, with one node of each role and the store with S3's delays, all on 8 cores of a machine whose load was 39 to 66. One node in a thousand crashes, with one of 39 bugs. Each count was checked against the writers' own.
Cold is the median of three new query nodes, and warm of five more questions.

| nodes | `bugs` cold | warm | its cold reads | `causes` cold | warm | its cold reads | `bugs` cold, table deleted | its CPU |
|---|---|---|---|---|---|---|---|---|
| 10M, too few for a question to use the table | 0.55 s | 0.26 s | 213 | 1.10 s | 0.47 s | 6,436 | 0.48 s | 0.3 s |
| 100M | 0.35 s | 0.17 s | 104 | 1.69 s | 0.33 s | 13,781 | 1.60 s | 3.2 s |
| 1,000M | 0.37 s | 0.17 s | 105 | 1.81 s | 0.32 s | 21,646 | 8.33 s | 28 s |

The worst runs at a billion were 0.38 s for `bugs` and 1.95 s for `causes`. The reads of `causes` still grow, though its samples do not: probably their paths share fewer blocks.
The first question after the load, which ran at several million nodes a second, took 1.95 s on the ingest node.

These nodes are almost bare, so that a billion fit in 660 MB and 278 files. A real billion has about ten times the files, which matters only without the table. Keeping the table took 30 ns a node here, two thirds of the compact node's CPU.

So the benchmark's `search` tree, with real events, was measured too: 61M nodes and 30,777 crashes. There the table took 5 ns a node, which was 0.8% of compaction's CPU. While 500,000 nodes/s were appended, `bugs` took 0.45 to 0.82 s in twelve tries.

## Wrong guesses

- **A tree without crashes needs no table.** But the controls come from all its files, so the first crash of a clean campaign would have caused a scan of everything. Now every large tree has one.
- **A mark's time tells whether a fixed bug has returned.** The next campaign has often run before anyone marks the bug. So the mark holds the time of the bug's last crash in the tree that was named.
- **A mark can be seen by whoever may read its tree, and that is all.** Then one team's `known` hides another team's new bug from a job with a wider token. So a mark also holds its author's rights.

## What is left

- The first scan saves nothing until it ends. At 30 billion nodes that should take minutes, and a failure begins it again.
- The table is read and written whole. Tens of thousands of signatures make that megabytes, and past a node's limit on an answer the call fails and asks for a rule.
- A lost `projects/NAME` reads as a project without marks. Its bugs then count as new.
