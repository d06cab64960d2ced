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

The price is a second tree for each target. At first it showed in `trees`, was in no backup, and outlived a drop by any other client. A script that keeps the newest seven trees would
have counted it. Now tokens, the list, the drop, `backup` and `restore` all [take it for a part of its target](bugs/records-of-copies-leak-and-get-lost.md).

Is there a simpler sound design? Without records, twins cannot be told apart. Stream names alone cannot hold them, since a name gives only a first id and cannot be listed. A record inside
the target needs a new stored format. So the tree stays.

## Turns

A target's records are one named stream, so the server picks one winner for each turn. A record is written before its nodes are sent, and names the target's stream.
The next copy waits until that stream is whole, or seals it, and only then reads the target. Sealing a live copy is safe: it gets a conflict, and starts over.

A record states an intent. It counts only for a node that the target has, with the history that the source has. So an interrupted copy or a restored target needs no case of its own.

## Nodes without a record

They are still paired by content, since that finds what earlier releases copied, imports, and copies of copies. Merging nodes of equal content, as a trie does, is wrong: a million corpus
nodes below one parent may all look alike. So pairs are one to one, and as many as both sides have of a history. Among twins the choice goes by the parent's partner, the subtree, and a proposal
from below. A pair is then recorded, and never changes. Where the shapes cannot agree, [adding nothing twice comes first](bugs/copy-doubles-below-look-alikes.md).

**Later.** That guessing changed the shape of trees, and was [replaced](telling-twins-apart.md).
