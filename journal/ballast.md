# Recording a drop on a full store

## Problem

A full store refuses the write that records a drop. 0.9.0 deleted the live tree's files to make room for it. From the first delete to the record, the tree was ruined and nothing said so. A withdrawal in that gap was confirmed in vain.
Five scripts came of that gap. Their fixes guessed from missing files that a drop had begun, and both clients looked for the words "store is full" to decide whether to repeat a drop without its revision.

## Options

| option | for | against |
|---|---|---|
| Refuse, and ask for room | No code | A disk that is full is just when a drop is wanted |
| Record the drop by deleting a marker | Works however full the store is | An absent object proves nothing, and a delete cannot be made to lose against a withdrawal |
| Delete only the levels and spare copies of slots | They can be rebuilt | A refused drop would leave a tree slow and less protected, and a young tree has no levels |
| Ballast of a fixed size | Simplest | A few KiB do not cover writes that were on their way when the store filled. Tens of MiB are too much for each empty cluster |
| **Ballast that grows with what a node has written** | 64 KiB for an idle cluster, and 32 MiB after 100 MB | Does not cover a quota that is overrun by more |

Only the last was built. Once the record is written, the tree's files go as before, which makes room for the rest of the drop. The guess from missing files and the clients' matching of words are deleted.

It adds no timer: a node's housekeeping compares two counters, and asks the store only when a piece is to be added. A drop deletes half of the pieces at a time, since waiting appends may take the room first.

## Wrong guess

The ballast first went by the metric of bytes sent. On a full store that counts every refused retry, so a small store would have been refilled with ballast as soon as a drop had made room. It now counts writes that the store took.

## What was lost, until the [punch card](punch-card.md)

0.9.0 could drop a tree on a store that was past its limit by any amount. Now that needs a larger quota first. So does a store that fills before a node has written any ballast.
