# Many nodes, streams and trees on one machine

## The question

What grows with the square of the cluster, or with the number of files, streams or trees?

The runs used `rootline up --memory 256MiB` with the `s3` profile, on 8 cores that were shared with compilers, at a load
average of 35 to 65. Counts come from the stand-in's `/_stats`, and CPU and memory from `/proc`. Each is one run, and the
times are only a rough guide.

## 100 nodes

34 ingest, 33 query and 33 compact nodes were ready within 12 s. In 11 minutes, six times one node briefly took another for dead.

| idle cluster | GET/s | PUT/s | LIST/s | cores, nodes | cores, store |
|---|---|---|---|---|---|
| 3 nodes, a million streams | 0 | 6 | 6 | 0.06 | 0.02 |
| 100 nodes, no tree | 0 | 198 | 186 | 0.82 | 0.40 |
| 100 nodes, a tree of 256 partitions | 0 | 199 | 188 | 0.79 | 0.36 |
| 100 nodes, a thousand trees more | 0 | 200 | 188 | 0.73 | 0.41 |

Idle trees add no requests. The heartbeats are the one square: each node lists all the others twice a second. Requests are
linear, at four a second for each node, or $52 a month at S3's $5 a million, but the entries listed are 19,000 a second.
That costs a node under 1% of a core at this size, so it stays. Past 1,000 nodes a listing takes a second page.

## 256 partitions

With one node in each, on query nodes that had not seen the tree:

| query | reads, cold | reads, again |
|---|---|---|
| path | 6 | 0 |
| describe | 1,218 | 791 |
| key | 1,827 | 774 |
| search | 1,643 | 781 |

An answer that says what a tree does not hold proves each partition fresh, at three reads. A keeper with work polls its
partition at the same price every second, and the packer reads every manifest, so those 256 appends took 99,000 reads until
all was merged and collected. A new tree gets twice as many partitions as there are ingest nodes: small trees on a large
cluster should ask for fewer.

## A thousand trees

Each had 8 partitions and one node.

Listing them took 1,110 reads and 1.2 s, every time. The sweep after one query node left took 259,000 reads and 15,000
listings, over 110 s. Both were changed. The run was not repeated; in the simulation a second listing reads nothing, and a
sweep of a tree of one partition takes under 30 reads.

- A listing read every descriptor. Now it reads those whose ETag has changed.
- In a sweep, the collector waited out the grace period before it looked whether a small slot was a fence, which stays
  anyway, and the keeper polled meanwhile. Now it looks first.
- Every change of members still makes each compact node read every descriptor and visit its own partitions. The pace of 20
  trees a second at most bounds the rate, but not the total.

## A million streams

One node of each role, 8 partitions, and 3,000 connections that each opened streams and appended one node to each: 1.11
million in 143 s. Merge lag stayed under 3 s, and the tree settled at 292 files and 100 bytes a stream. A cold path took 19
reads, and sealing one of the oldest streams 4.

Memory did not stay within 256 MiB:

- The ingest node held 340 MiB at 6,000 new streams a second, and 467 MiB at 13,000. It follows the rate and not the total.
  An owner remembers each stream for 30 s, outside any budget, which is the likely cause.
- The compact node reached 430 MiB. A merge gathered its work by stored bytes, but a block of one small node takes about ten
  times those in memory. It now counts that too. That cause was found by reading.

The same run was repeated twice, with 1.11 million streams each time:

| peak MiB | streams a second | ingest | compact |
|---|---|---|---|
| with that change, and a crowded owner forgetting streams after 1 s | 4,300 | 272 | 470 |
| with the packer no longer holding runs, and scans counting each block's overhead | 8,500 | 300 | 215 |

So the merge had not been the main cause. The ingest node is still 17% over. Its 3,000 connections take about 75 MiB outside any share, which is the likely cause.

## Many files

These were found by reading the code, not in the runs.

- A listing had one deadline of 7 s, and started again after any error. The packs of a 2 TB tree are over 100,000 files, or 100
  pages, so after a drop they might never have been collected. Now each page has its own deadline, and a retry resumes.
- Deletes were retried a thousand at a time, as if in bulk, although they were sent singly. With 1% of requests failing, a
  thousand never all succeed. In the simulation, 5,657 of 8,000 files were left after 120 s; with both changes none is.
- A manifest names every file of its partition, and the collector lists them all every 3 s while the partition is busy. At
  2 TB in 8 partitions that would be 16,000 files each, or 16 pages and a manifest of about 1 MB. More partitions divide both.
  This is arithmetic, and was not measured.
