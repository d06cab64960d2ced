# Aimed faults at the import, trunks, spread scans and the backup's checks

A tester, a model that had written none of this code, had 40 minutes on a machine with a load of over 100 on 32 cores. So most of this is reading.
It found no wrong answer, and no loss of an acknowledged node.

## Found

| what happened | cause | now |
|---|---|---|
| An agent whose spool had lost a file exited with 0. A lost last file, or one with only waiting nodes, did not even give a warning | A missing file looked like one that was saved and removed | The spool's `index` lists the files that must be there, and the agent does not start without one. The test failed with the earlier program |
| The child of an orphan was merged, if both landed during a search for orphans | The search noted the partitions' ends after it had read them | It notes them first. The story failed before |
| After a rollback, the levels named a file that was lost | A window uploaded it after the copy was made. Only partitions' jobs have seals | Left as designed: answers are right, and the first query that misses the file has it made again. [The story](changed-tests.md#a-windows-file-that-a-rollback-loses) asks that query |

For the spool, I first meant to store the number up to which all is saved. That shows neither a lost last file nor one that has only waiting nodes.
A list of the files shows all three, for two more syncs in each 8 MiB. A lost or torn list asks for nothing, so the loss of the list and a file together still goes unseen. So does a last file that is cut at a record's end.

A query's report of a lost run is not heard just after all nodes have restarted. The next query that misses the file reports it again.

Seed 500000000002 failed on e8c7b9df with the change to the search: calls were still answered too late two minutes after the faults. Its links carry
20 KB/s, and it had an overload, so it is of the kind that the fault model leaves out. I did not trace it further, or run it without the change.

## On real processes

[A script](aim-at-a-real-cluster.py) compared every answer with a model, on a test build of e8c7b9df with cells, two owners and three query nodes.
Its whole run, with seed 2, found nothing. Two earlier runs ended on mistakes of the script, such as forgetting that an exported root is its own parent.

| fault | checked |
|---|---|
| An import of 110,000 shuffled nodes from Parquet was killed three times as it sent, once with an owner | The export had each of the 126,000 nodes once, with its parent and events |
| One helper was paused and another killed, again and again | 8 counts and 8 paged searches. Helpers did 18 parts, and 2 were taken back |
| 12 times a file of the runs was lost or had a bit flipped, beside restarts | 24 paths, with filters by kind, time and depth |
| A held path was cut, zeroed or flipped near a message's header, 30 times | The command's output was the same |
| Before each of four backups, one of its files and one list of checks were lost or flipped | The restored tree's export |

**No trunk was made in that tree,** so trunks were only read. The backup was small enough to be read whole or nearly so, and each damage changed the object's version.
The import was not run out of memory, and SQL was not built.

## Only read

| change | the doubt | why it holds |
|---|---|---|
| The import on many cores | A node's rows in two sections or two spans | Spans are cut between names, and rows keep the file's order across sections |
| | A footer whose total differs from its row groups | The total is counted anew, and each section checks its own rows |
| The backup's checks | A rotten file that one run finds and the next trusts | The list is emptied before the repair, and an overlapping run cannot put it back |
| The cache of paths | Batches are now decoded before the sum is known | Their decoder is the one for replies. Lengths are bounded by the file, and zeros are no message |
| Trunks | A guessed row's trunk, in a range that ends above the leaf | A row is guessed only where the pieces must join up with the leaf |
| | A trunk that outlives its spine | Forgetting the spine revokes every job that has read its rows |
| Old trees | A gap between the spans' part of a path and the runs' | Both parts are checked to join |
| | Spans that go while they hold the only sound copy | They stay while a window has left out any of their slots |
| Old parents by depth | A joined block's later nodes get its first slot, which would weaken the check after a rollback | A chain is cut at each label, and every joined block begins with one |
| Spread scans | A part that counts twice, or half | Only its holder's whole result counts. A helper's process that dies gives an error, and not an end |
| | `LIMIT` as a filter's step, which each helper would fill again | A plan has at least two partitions, so the limit above them stays |
| | A sweep that begins inside a block | Blocks are clipped to the region's ids |
| Slow owners | A piece that waits for a log which its slot has no mark of | Both come from one call of `join`, which leaves out only the node's own log |

The conversion of old trees and the old parents were read before they had landed.

## Left

`four_nodes_share_each_question_…` failed with seed 1, with right answers, since question 1 was not spread. That question asks under a random root. If its
subtree is small, its blocks are named and read by the leader alone. That is a guess from the trace, and would explain the failure of `a_helper_that_dies_…` too.
