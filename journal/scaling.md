# Scaling out

The figures that stand are in [the figures on many machines](scale-to-0.7.0.md). This is what got in the way, in the order it was met: first on the
way to 5 billion nodes, and from [Slow pairs](#slow-pairs-of-machines) on, to 30 billion.
The machines were small virtual ones. Their traffic went through tunnels that used their own cores, and one connection
moved 26 to 290 MB/s. The same loop took 0.21 to 0.66 s on different machines.

## One node packs a whole tree

A load on one machine, with eight compact nodes, showed it first. For 63M nodes, seven of them used 1.2 to 1.8 s of CPU each,
and the one that packed used 38.7 s. Merging spreads by partition and is nearly free. Packing costs about 0.6 µs a node
and does not spread. Merges of runs wait for it, and at 96 runs a partition refuses appends, so it caps a tree's lasting rate.

| seen | cause | change |
|---|---|---|
| 13% of the packer's samples were in checking events | it checked every event of a block to copy about a tenth | it checks only the nodes that it copies |
| a job read, gathered and wrote in turn | | it reads the next job's runs ahead, and gathers a slice while it writes the one before |
| at 4.5M nodes/s the pack lag grew by nearly a second each second; three jobs failed with "no reply"; then 5,700 reads a second | a job started all its reads at once, up to a gigabyte. They passed their deadline. The runs stayed marked as loaded, so the next job fetched their blocks one by one | 24 files at a time, and a failure forgets the mark. No job failed in the next load |
| 20% of its reads were sent twice | bursts fill the node's own link, so every read in them looks slow, and the copies fill it further | large reads have their own lane, which waits at least 500 ms |

The first two were made from the profile, before any machines were to be had, and were never timed apart from the others.

The guess from CPU alone was 13M nodes/s on 8 cores. It was wrong: the packer reached about 4M with 45% of its CPU idle and
260 MB/s coming in. It reads every run of the tree whole, so the link limits it first.

On that figure a load of 10.5 billion nodes was given up after two minutes, and one of 5.3 billion begun. Its packer was replaced by one
with the patient lane halfway through. Copies fell from 23% of its reads to 10%, and it went from 3.4M nodes/s to about 7M, which cleared four minutes
of lag. Had that change come first, the packer would have allowed the larger load in about 25 minutes.

Left: a packer with 4 cores and 4 GiB fell behind at 1.5M nodes/s on a tree with 48 partitions, and 428,000 of its 1.27M reads failed while the
stores throttled. The guess is many small reads of one object. It was not traced.

Later each partition's compact node came to cut the wanted nodes out of its blocks ([packs.md](packs.md)). What limits the packer
since then is [below](#the-packer-at-20m-nodess).

## Ingest

With 2-core ingest nodes and plain Arrow, 16 nodes took no more than 8. One node was at 7% idle, with 58% of its time in the kernel
and 21% stolen, while another was 71% idle. Partitions are spread by count, not by load, and every writer in `search` soon needs
a parent from the slowest node. Two things filled that node:

- **Bytes.** A plain batch is over twice a compressed one. `rootline bench --compress` sends ZSTD buffers.
- **Fresh pages.** Touching 512 MiB of new memory took about 2 s on most machines, and the allocator gives freed pages back.
  Page faults were 31% of the packer's samples on one machine too. Later runs set `MIMALLOC_PURGE_DELAY=-1`, which keeps the pages.
  It is not the default, because a node then holds its peak memory for good.

On 13 8-core ingest nodes, a load in plain Arrow ran at 4.5M nodes/s with every ingest node over 80% idle: it waits for the slowest
transfer at each change of writer. With `--compress`, half as many changes of writer and more generators and stores, it ran at 6.4M.
Without those waits, 12 such nodes took 23.6M nodes/s for 20 s.

A second series, with 4-core ingest nodes and compression, gave 1.9M nodes/s for one node and 11.1M for 16. Its merge lags of up to 27 s
point at the 2-core stores, but nothing was profiled.

## A storm of hedges

The large load stopped for seconds at a time. The first guess was a store's disk, but small writes to all 42 stores took at most 85 ms.
It was one ingest node: all 14 generators asked it to describe the tree, which probes 48 logs at once. That burst made every read slow, and each
slow read was copied again and again, on a new connection each time. In five seconds 10,561 of its 12,607 store reads were copies. It held 15,000
connections, and its appends took 5 s. The hedge delay follows a quantile, but it had sunk during the calm before each burst.

A lane now has at most 96 copies in flight. The load had ended by the time that was built, so it ran only in the `ingest-max` phases, and there is
no figure for it alone.

## A false pack lag

Single samples of the pack lag read 259 s among others of 6 s. A description read the packer's cursors beside the partitions' manifests. If those came
seconds later, a run merged meanwhile could span the old cursor, and its whole age counted as lag. The cursors are now read last. This cause is from
reading the code; the change was not run on many machines.

## What grows with the cluster

Every node lists the heartbeats twice a second, and a striped listing asks every store. That is nodes × stores: 1,600 listings a
second with 47 nodes on 16 stores. One bucket needs no stripes, so there it is two a second for each node. It was left.

Every query node follows the log of every partition that its fresh leaves touch, which is query nodes × partitions. Store reads in the
same phase went from 2,000 a second with 2 nodes of each role to 19,000 with 16.

## Slow pairs of machines

The first series had given 49 queries a second for one query node, with a p99 of 20 s, and 66% of linear for 16. Nothing had been profiled.
This time every machine logged its CPU, traffic, resent packets and counters every 2 s.

Three clusters of one query node and one generator gave 74, 93 and 304 queries a second. The slow nodes were 80% idle, and hot
leaves, which need no read, were as slow as the others. Between some pairs of machines the tunnel moves only 115 to 140 MB/s, and its packets have
60 KB, so 125 connections overran it: 40% of the bytes were resent, and the p99 was TCP's backoff.

| 125 queriers for each query node | queries a second, for each | worst generator's p99 |
|---|---|---|
| one generator for each node, alone with it | 74 to 304 | 21 s |
| the same, with CUBIC, resend timers of 10 ms to 1 s and 128 KiB send buffers | 74 to 293 | 5.2 s |
| 3 nodes and 3 generators, all to all | 351 | 0.92 s |
| 8 and 8 | 341 | 1.09 s |
| 1 node and 10 generators | 524, 589 | 0.50 s |
| 16 and 27 | 498 | 1.02 s |

So the limit had been the generators, which take in about 550 MB/s each. A query node sends up to 1.2 GB/s, and its own process then uses one core.
Nothing in the product was changed for queries. Two changes were thought through and dropped:

- **Asking the node with the fewest queries in flight.** Queriers that never pause already have equally many at each node, so none would move.
- **Sending only a few replies at a time.** A node cannot tell a full link from a slow client, and slow clients would hold the turns.

Following all 32 logs costs a query node 1,600 reads and 30 MB a second at 1.5M nodes/s, which is 4% of its traffic. It was left.

## Ingest, again

| seen | cause | change |
|---|---|---|
| one node took 1.4M nodes/s and was 59% idle; its 2-core store was 12% idle | the store: a fresh page costs five times a reused one | two stores for each node, on larger machines |
| a node wrote 97 MB/s for 64 MB/s of nodes | 40% of slots are raced against a copy, also when they have megabytes and the link is full | a slot over 1 MiB is copied only past the 95th percentile. With both changes: 33 bytes written a node for 50, and 3.0M nodes/s |
| four nodes took 64% of linear, all a third idle | a partition writes one slot at a time, which is about 1M nodes/s, and a tree gets two for each node | none: with `--partitions` at eight a node, 83%. The default stays, because partitions cost requests |
| one node read 86 MB/s from the store, and set the pace | it was the one that was asked for the lags. Describing a tree read and cached the heads of every log | heads are read only while lookups seek nodes in that log: 8 MB/s. The benchmark can also ask a query node |

What remains is the slowest machine. Alone, 16 machines took 2.4 to 4.0M nodes/s each. Together they all take 2.0M: the slowest has 2% of its
CPU idle, and the fastest 45%. Streams are spread evenly when they are opened, and in `search` every writer soon needs a parent from every node.
Not tried: moving partitions by load. Choosing a stream's partition by load would not help here, where all streams open before there is any.

## A cache that drains

Eight minutes into a run at 1.5M nodes/s, each ingest node went from 30 store reads a second to 900, and stayed there. Acknowledgements ended with a p99
of 11 s. The head cache had been full for four minutes. It evicted from each of its 32 shards in turn, but streams fill them unevenly, so the shards with
few streams ran empty and then dropped each new head at once. There is now one order of eviction for all. No run of under five minutes could have shown it.

## An owner that refuses for good

In the next such run the packer's machine was too slow, the log's merge fell 47 s behind, and appends got 429, as they should. But one owner went on
refusing when all lags were zero. Asking that node to describe the tree cured it at once, which showed that its manifest was stale.

Each refusal asks for the manifest again, unless a mark says that this is under way, and the read cleared the mark. On another thread a renewal could set the
mark and join a read that was already past that line. The renewal now clears its own mark. The simulation has one thread and cannot show this, so there is no test for it.

## The packer at 20M nodes/s

| seen | cause | change |
|---|---|---|
| at 11M nodes/s the lag grew while the packer was 69% idle | a job ended at 200,000 marks, and the short last job of a window earned a rest | the marks grow with memory, and a packer that is behind does not rest. A load of 2 billion then ran at 19M nodes/s with 14 to 29 s of lag |
| in the large load, jobs failed with "no reply", and each failure lost a job's work | it sent up to 64 files of 8 MB at once, and copies of them, on a machine that was also a store | 12 at a time |
| then it ran out of its 20,000 files | bursts of reads went to one store after another, and each of 208 kept its idle connections | they are capped |
| 6 to 10 s of gathering, then 15 s of writing | with 24 GiB a job was one batch, so nothing overlapped | rounds of 100,000 marks. It brought little: 12,000 stretches a second before, and 10,000 to 13,000 after, further behind |

The load was stopped for three minutes for the second and third. It also stood still for over a minute when a slow compact node, which still had the
old build and packed a second tree, could finish no merge. The rest ran at 21M nodes/s, and the packer did not keep up: it ended 712 s behind and needed 13 more minutes.
It wrote 55 to 115 MB of packs a second during the load, and 135 afterwards. Far behind, its runs have been merged, and its jobs become uneven and mostly wait for
gathering. Slowing the load to keep it out of that state was not tried.

The first guess for the trial's lag was CPU, since that packer had four slow cores. Eight fast ones did no better until the rests were gone.

## Many stores

- A node read the stores' markers one after another, which took 40 s for a new set of 208. It now reads them together, and starts in about a second.
- A tree's partitions all reach the largest tier of merges together. By arithmetic that would have needed 600 GB more than the disks had to spare, so
  a node now runs one merge of over 4 GiB at a time. The load was never run without that.

## Cost against size

At 31.7 billion nodes a lone cold query takes as long as at 100M, with half as many reads again. Under 200 queriers the gap is wider, because ten query nodes
have soon cached most of a small tree's indexes and packs. The first run, after 8 s of warm-up, had a p99 of 0.72 s, and 46 failed reads a second on each node, probably throttled.
A second run with 60 s of warm-up had 0.41 s and none. Both are in the docs. Which objects were hot was not traced.

## A fault run that could not pass

The first recorder in the large load was given the addresses of the machines that were then destroyed. Its check that every node serves again failed on those two, as it
must, and so it never read everything back. Its 19 other checks held. The faults were repeated on other machines, with the same seed and the survivors' addresses.
In that run no recorded call went straight to a machine that was destroyed.
