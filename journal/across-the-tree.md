# Questions across the tree

Figures are from one 32-core machine that others kept at a load of 130 to 220, with the stand-in store's `s3` profile and a query node of 4 GiB at low
priority. **Wall times are therefore upper bounds, and varied by 2.5x between two runs of one question.** Reads, bytes and CPU time were steady.
`across/measure.py` takes them. The trees are the benchmark's `search`, 400,000 deep, with `--crash-every` 3001 and 1009. Every crash has its own message.

## The problem

A path query starts from a leaf. These questions have none, and three things were missing: a snapshot of the whole tree, a way down from a parent, and a
way to reach 100,000 crashes that lie in 100,000 different blocks.

## A snapshot that lacks no ancestor

The logs' ends are read one after another, so a child may be in while its parent is out.

| option | verdict |
|---|---|
| read the ends until two readings agree | never ends under load |
| a logical clock in every slot | an idle partition may still commit below any chosen time, unless readers write to it |
| the first reading, plus its missing ancestors | a list of nodes, which no token can hold |
| **the greatest closed part of one reading** | chosen. What was committed when the reading began is closed and lies within it, so nothing acknowledged is cut |

Only slots that were unknown before the reading can be cut, and their parents lie within a second reading. That costs two proofs on a busy tree that was
asked lately, three on one that was not, and the heads of about 0.3 s of appends.

**A bug that the simulation found** (seed 8094, one in 1,500): the descriptor was reread beside the logs, not after them. A bank that was added in between
had its nodes in the cut but not among the search's candidates, and a follower missed them for good.

## Holding it through compaction

Pinning files needs leases, a collector that honours them and a rule for readers that vanish, and a follower may sleep for a day. The other way is to make
the cut mean the same after any merge. A merge joins blocks of different slots, so something must remember the borders.

| option | verdict |
|---|---|
| each stream's end in the token | 4,000 streams make 48 KB, and it grows |
| an index row for each appended block | a second lookup for each block, or a map of all streams for each run that straddles the cut |
| **stamps in the block's head** | chosen. A few bytes for each appended block, local to the block, and they also give `newest` |

So a cursor, `since` and an export's part are a few numbers, and collection did not change at all. Within one search nodes stay in id order: paging in true
commit order would read a whole run for every page.

## Reaching rare events

Index rows name a crash's block, but 100,000 heads are 300 MB. The floor is the answer itself, about 100 bytes a crash with its tower: 10 MB. An **excerpt**
in each run file reaches it: 9.6 MB and 662 reads. It is complete for its file and made anew by each merge, so no merge has to track coverage, and a file
without one is simply read. Chopping events into index rows would have needed no new section, but takes 26 rows a crash.

The first version also excerpted faults (1% of events) in merges of the log. `perf` gave excerpts 11.7% of a compact node's CPU in `search`, the shape
in which compaction is cheapest, which is 5% of ingest and compaction together. Merges of the log now take only kinds four times as rare. That was not measured again.

## Children

A row for each node whose parent is elsewhere would be one for every node in `scatter`. One row for 64 neighbouring parents and a block, with a bit for each,
is exact and makes that one in 64. `shuffle` has no such order and pays a row a node. Merges of the log make the rows, after joining blocks, so ingest pays
nothing, and a question reads the logs' heads instead. Before and after, on 12M nodes loaded side by side, with all three additions:

| shape | live bytes | bytes written | compaction's CPU, s | ingest's CPU, s (unchanged code: the noise) |
|---|---|---|---|---|
| search | +2.9% | +1.6% | 6.8 to 8.5, with 17% more read | 9.7, 9.9 |
| scatter | +1.5% | +1.4% | 31.7 to 31.7 | 23.9, 23.5 |
| shuffle | +3.3% | +6.9% | 36.2 to 39.0 | 17.4, 19.5 |

These trees were too small to be archived, which copies the rows once more. `trickle`, where stamps cost most, was not measured.

## Where paths fork, and what comes before

Outcomes need each crash's fork from one path. A crash's links bracket it, and the first link that is off the path has the same fork, so lookups are shared
by a branch: 20,000 reads for 101,000 crashes and 5,800 forks.

"Preceded by" cuts a path at its tower's links and remembers each range. A frequent fault is settled by the top ranges. For a rare one, every crash that it
does not precede would read its own last blocks, so the faults are listed first and rule ranges out. With `within`, each crash does need its own blocks: that
took 3.6 reads a crash on the smaller tree. With each file's heads read in bulk, the larger and denser one takes 0.28.

**A deadlock that only the large tree showed.** The scan waited for its admission in a stream that is not polled while all its tasks are busy. The fair
lock was handed to that sleeping waiter, and every task queued behind it. Whatever takes a turn now runs in a task.

Two seeds of about 6,000 took over the simulation's 30 s on a node with 20 KB of cache and two lookups at a time. In one, short paths had no stored link, so no
range was shared; the highest link now always cuts one. In the other, a union resolved only two paths at once. Each change also changed what its seed asks, so
only the first has a direct check, as a story. A union still resolves each path alone, and leaves sharing to the caches.

## Results

Cold means a query node that has just started.

| question | 31M nodes, 10,000 crashes | 102M nodes, 101,000 crashes | reads | MB | CPU-s | target |
|---|---|---|---|---|---|---|
| a node's children | 0.30 s | 0.22 s | 204 | 1.1 | 0.03 | 0.3 s |
| crashes by message | 0.44 | 0.58 | 662 | 9.6 | 0.3 | 1 s |
| crashes under the middle of a path | 0.53 | 0.55 | 881 | 11 | 0.3 | |
| all events under a node near a leaf | 0.60 | 0.57 | 285 | 1.8 | 0.1 | |
| outcomes | 1.6 | **2.2** | 20,020 | 67 | 2.7 | 2 s |
| preceded by any fault | 0.58 | 2.0 | 3,734 | 20 | 1.4 | 3 s |
| by one fault | 1.4 | 2.7 | 3,206 | 89 | 1.8 | 3 s |
| by one of 200 types of fault | 0.81 | **4.9** | 16,043 | 110 | 5.4 | 3 s |
| the same, within 1,000 | 3.6 | **34** | 27,735 | 455 | 15 | |
| by any fault within 100 | 5.6 | **16** | 28,528 | 348 | 20 | |
| 1,000 paths by key, rare kinds | 1.8 | 1.7 | 11,394 | 41 | 2.0 | 2 s |
| their last 100 nodes, all events | 3.3 | **2.9** | 12,509 | 173 | 2.6 | 2 s |

The counts are of the larger tree. The smaller one's `within` rows are from before the bulk reads. `preceded_by_contains` reads every fault's excerpt, so
its bytes follow the faults and not the answer. 300M nodes were not run.

An export takes 0.55 to 0.6 µs of CPU a node, so 10M nodes/s need 6 cores. The node got 1.5, and made 2.5M. On a quiet machine the budget for decoding would have capped it near 7M, by
calculation, so an export now reserves that only after its reads. DuckDB's recursive SQL, on 8 threads and the
smaller tree already in memory, counted the same 10,064 crashes after one type of fault in 34 s, against 0.81 s (`across/recursive_sql.py`).

`across/follow.py` followed a chain across eight streams beside 880,000 nodes/s, while an ingest and a compact node were killed. It missed and repeated nothing, and a
plan taken under that load gave its 22.7M nodes once each, with their parents. A node reached the follower in 1.3 s at the median, on a machine so full that the chain's own
appends took 0.8 s each. With no other appends it took 0.48 s at the median and 0.90 s at most, of 195.
