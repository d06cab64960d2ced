# Copying paths into a tree that has some of them

## The problem

`copy-paths` sent each set of leaves to a stream named after its digest. One more leaf gave another digest, so the whole set was copied again: every key then
named two nodes, and counts doubled. Adding the day's reproductions to a tree of open bugs is just that use.

0.4.0 then matched nodes by content. That could not tell twins apart, and two copies at once both added what they shared.

## Options

| option | why not |
|---|---|
| refuse a second, different copy | it is the use that the tutorial teaches |
| a named stream for each run of consecutive source ids | exact, and safe at any concurrency. But a path of 400,000 nodes has some 20,000 runs, each of which waits for the commit of the one before |
| all copies share one stream, and send one batch at a time | it ends the races, but still knows a node only by its look |
| record the source ids in the target | they would be nodes or events, which every count and export shows |
| record them in the object of a stream's name | they would be backed up and dropped with the target. But it changes the API and a stored format |
| **record them in a tree of their own** | chosen. It needs no new call or format |

The price is a tree beside each target, which shows in `trees`, is not in the target's backup, and stays if the target is dropped by another client.

The first version had one such tree for the cluster. A token that is limited to some trees could not reach it, and one that could would reach every team's records. So the tree is named after the
target, and a token for a tree covers its records.

## Turns

A target's records are one named stream, so the server picks one winner for each turn. A record is written before its nodes are sent, and names the target's stream.
The next copy waits until that stream is whole, or seals it, and only then reads the target. Sealing a live copy is safe: it gets a conflict, and starts over.

A record states an intent. It counts only for a node that the target has, with the content and parent that the source has. So an interrupted copy or a restored target needs no case of its own.

## Nodes without a record

They are still paired by content, since that finds what earlier releases copied, imports, and copies of copies. Merging nodes of equal content, as a trie does, is wrong: a million corpus
nodes below one parent may all look alike. So pairs are one to one. They are proposed from below, which tells twins apart by what hangs from them, and accepted from above, only below
the parent's partner. A pair is then recorded, and never changes. Where such twins differ below and the proposal is wrong, a branch is added again; none hangs from a node that stands for another.
