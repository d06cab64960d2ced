# Checking and repairing the levels

## The problem

The levels are derived, so damage to them only slows queries. But nothing brought a lost part back: a merge dropped a damaged file with its rows,
a span built over a damaged one became a hole, and a damaged manifest stopped the builders for good. 0.2.0's `verify` had the opposite fault. One bad
pack made it discard them all, unasked.

## Reaching every span

Only the last was built. The figures are arithmetic for 30 billion nodes that are all trunk, which makes about 600 million rows.

| order | verdict |
|---|---|
| the tables' | Sorted by cell, so neighbours share no blocks where paths are scattered. Each block is decompressed once for each span in it, up to 1,024 times. Says nothing of rows that are missing |
| by file, a few million rows from each scan of the table | Good locality, but 150 scans of 24 GB, and quadratic in the tree's age |
| by file, from a listing | Needs a count for every file to notice a row that points nowhere, and a third pass to find it |
| **by mark, in the order of time** | The builders' own order, so it reads about what building did. A missing row shows by itself, and memory is one batch |

The price: a row that no mark leads to, a span with a later copy, and the index of a span file are never checked. No query reads those either.

An upper span is compared with the spans that it joins and not with the blocks, which lie hours apart. Both comparisons are order-free sums, so
no events are held.

## Beside a live cluster

A row may be missing because it is not built yet. Waiting for the builders does not work, since a slow path's list may wait for as long as the tree is busy. So a
missing row is a suspect, and counts only if it is still missing after a manifest in which no list and no untaken slot holds its node.

A first version missed a hole in the highest level whose cause was a hole below: it is right until the lower one is filled. Such holes are now looked
at again after the repairs.

## Who builds

Handing lists to the cluster would have needed a flag for "build although there is a row", and a file that belongs to no claim while it is written. Instead
`verify --repair` claims ordinary jobs and runs them itself. It works without a cluster, and can check its own result. It is in no roster, so its claims expire by age.

A damaged manifest is not replaced automatically. A proxy that garbles reads for a minute would cost a rebuild of everything.

## Names that must not come back

Caches are keyed by file, and a span's body does not say whose it is. A deleted manifest used to start again at job 0. A counter in the folder is deleted with it,
and one in the descriptor has too few bits beside a year's jobs. A random start gives no order, by which old files are told from new. So a manifest starts at the store's time in
milliseconds. That holds while a tree takes under 1,000 jobs a second.

## What the stories found

- Merges read the levels' manifest to learn which runs to hold. While it could not be read, the log filled and appends stopped.
- A window that was cut into more than 64 lists could fill the highest level's queue, behind one list that waited for a window, which the full queue forbade.
- The random simulation let a late copy of the write that created the manifest land after that was deleted, which brought its job numbers back. Creating and numbering are now two writes.
- A query node kept the place of a span whose body was damaged, and of a hole, so a repair did not reach it.
