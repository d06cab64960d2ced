# A third of the machines lost

## The problem

At 15M nodes a second, [a cut](ten-times-the-rate.md#the-second-run-the-rate-holds) of a third of the nodes gave a dip of 6 s, and their return one of 20 s. The target is that no append waits over 2 s,
no query over 3 s, and that the return causes no dip. The simulation met the first two, because its store has no quota and its nodes no CPU.

## The wrong guess

Six returned owners were suspended for having lost the store, so I guessed at dead connections in their pools. The run's own metrics refute that. These are for one of them, in steps of 3 s:

| | cut off | mended | on probation | has partitions | | suspended |
|---|---|---|---|---|---|---|
| TCP segments sent again | 444 | 662 | 1 | 170 | 1 | 37 |
| requests that timed out | 52 | 26 | 0 | 0 | 0 | 0 |
| reads (1,200 when calm) | 194 | 2,036 | 7 | **10,033** | 3,175 | 953 |
| of them throttled | 0 | 0 | 0 | **864** | 432 | 114 |

Owners that had never been cut off were throttled too. One store refused 15,600 of 34,000 reads.

## The causes

1. **Every node read the log of every partition that moved.** Only a present owner passed its newest pieces on, and only those of its open epoch. But each node needs all partitions' pieces: for parents, for paths,
   and for the search for orphans that follows any change of owners. So 51 nodes read the slots of 33 partitions, from a few folders that each allow 5,500 reads a second.
2. **Probes and looks waited behind those reads.** With 64 stores, a node has 34 connections for reads to each, and they had one queue. That is the likely cause of the six suspensions, each of which moved partitions again.
3. **One lucky peer was enough to suspend any number of owners.** This showed in the fleet's run, with no cut. The host took over half of one store's CPU for 8 s, and twelve of thirty owners were suspended.
   The three that I looked at were appending at their full rate. Some 11,000 takeovers followed.
4. **The read of a half-written slot counted as 4 GiB,** since it asks for the longest range. Until its reply began, no other large read got the link, and it had no hedge for 95 s.
   The fault checker saw a compact node stand still for about that long.

## What changed

The story `few_nodes_read_the_log_of_a_partition_that_moves` cuts off 4 of 12 owners. It counts the reads of directories and pieces by ingest and query nodes. Each figure is from one seed.
The first row is from a variant in which all writers fork from the newest node, where the second row's change gave 6,710 and 1,302.

| | loss | return |
|---|---|---|
| before | 10,083 | 5,263 |
| a former owner still gives the tail of its epoch | 6,630 | 1,085 |
| with that, a successor gives the indexes that it has inherited | 2,266 | 1,295 |
| with that, searches for orphans wait until 4 s after an owner's failure | **1,666** | **1,252** |
| the last without the inherited indexes | 6,368 | 1,043 |

Two smaller changes are in all rows but the first. An owner no longer confirms a partition of which it has given no parent, and a bundle's call ends when the roster drops its node.

In a large cluster, the successor also reads a failed owner's parents for the others. **That gained nothing in the story.** It is kept because on separate machines each survivor took 700 to 1,400 parents
from the store in the first seconds, and read 80 MB. Its own gain there is not measured.

Urgent reads have 16 connections of their own to each store. An owner whose commits are prompt keeps its work until its probes have failed for 20 s, and so does any member unless a third of its peers do better.
The price is that an owner which has lost one of several stores, but not its log's, is replaced after 20 s and not after 4.

## With processes

[freeze.py](a-third-lost/freeze.py) stops a third of the nodes for 14 s. There were 18 owners and one store, on a machine that other work kept at a load of 35 to 130 on 32 cores. So these are rough.

    ROOTLINE=... freeze.py 18 --nodes 200k --depth 5k --writer-changes 10 --writers 1000 --partitions 36 --rate 60k --settle 2 --queriers 1 --phases rare --matching-keys

| build | loss: seconds under 80% of the rate, longest append, longest query | return: the same | suspended as slow |
|---|---|---|---|
| before, release | 8, 9.1 s, 1.7 s | 2, 3.7 s, 0.9 s | 0 |
| the same, at the highest load | 14, 29 s, 3.7 s | 12, over 12 s, 3.1 s | 11 |
| former owners' tails and urgent reads, debug | 7, 8.0 s, 1.0 s | 1, 2.5 s, 0.4 s | 0 |
| with the successor's two changes | 1, 4.2 s, 1.3 s | 1, 2.8 s, 0.5 s | 0 |

The final code was not run so, nor on separate machines.

**The target for appends is missed,** and the return still shows. A moved partition stops for a takeover and a commit, which are about eight rounds in a row, and writers that fork from one another all feel that.

## Not done

| option | why |
|---|---|
| Give the partitions back a few at a time | Each step would stall every writer that needs a parent from them, so one short dip would become many |
| Move only the failed owners' partitions. With bounded loads, 33 moved for the 20 that had to | The others would still move when the failed seats are forgotten. Such moves now read little |
| Index the log, so that a takeover of light trees need not read up to two minutes of directories | It changes the format. That read is what a real loss still costs a fleet |

Four busy compact nodes were suspended as slow in the same run. Each was receiving 200 to 450 MB/s, so their probes probably waited for connections too. A full link would look the same, and that was not told apart.
