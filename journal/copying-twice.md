# Copying paths into a tree that has some of them

## The problem

`copy-paths` sent each set of leaves to a stream named after its digest. One more leaf gave another digest, so the whole set was copied again: every key then
named two nodes, and counts doubled. Adding the day's reproductions to a tree of open bugs is just that use.

## Options

Only the last was built.

| option | why not |
|---|---|
| refuse a second, different copy | it is the use that the tutorial teaches |
| a named stream for each run of consecutive source ids | exact, and safe at any concurrency. But a path of 400,000 nodes has some 20,000 runs, each of which waits for the commit of the one before |
| streams named "copy 1, 2, …" of a source, to find earlier copies by | two different copies can take one number, and then one's second batch can follow the other's first |
| record the source ids in the target | they would be nodes or events, which every count and export shows |
| walk down with `children` | a round for each depth, and no call lists the roots |
| **export the target, and match by content** | chosen. It keeps no state, so it also finds what 0.3.0 copied, and copies of copies |

The price is one read of the target, however small the copy. An empty target costs nothing.

## Twins

Merging nodes of equal content, as a trie does, is wrong: a million corpus nodes below one parent may all look alike, and nodes without events always do.
Finding the best embedding of one tree in the other is a matching problem at every fork. What was built promises less and is linear after a sort. Nodes with
one history are paired one to one while they last, children first, and a pair pulls its parents together. So each history ends up as often as the larger side
had it, a second run adds nothing, and every path is right. Where twins cannot be told apart a branch may hang from the wrong one, which no path shows.

## Interruptions

What is missing goes to a stream named after the plan and its pairs. A run that starts while an earlier one's batches are still landing would see other pairs,
and add those nodes twice. For a first copy 0.3.0 had no such window, so that is kept: if the stream of the whole plan has begun, the copy goes on there
and reads nothing. For a later copy the window remains, and costs duplicates but no loss.
