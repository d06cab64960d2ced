# Overload: what answered slowness with more load

## The problem, and how it showed

`bench --phases surge` was written first. It ran on separate virtual machines: three ingest nodes of 2 cores, with stores, compact nodes and
generators of 4 cores to spare. Their tunnelled network uses each machine's own cores, and a small append costs about 1 ms, most of it in the kernel.
Every figure is one run with a surge of 35 s, in the `search` shape. Where a tree's partitions fall changes a rate by 10% or more.

With 16,000 writers at once, 0.3.0 fell from 0.84M nodes/s to 0.11M. Refusals took 21 s at the p99, an ingest node took partitions over 16 times, and it
changed its way to another node 31 times. With 8,000, correct batches got a final 422. Larger or more frequent batches from few writers did it no
harm over 35 s, though its rate swung by a factor of two from one 5 s to the next.

| what was slow | what that added |
|---|---|
| Appends queued inside the node, and heartbeats and lookups among them | suspensions, takeovers, and parents read from the store |
| A probe of another node | Its way "changed", which ended every call in flight. Each was sent again, through a third node if that had been quicker |
| A call to another node | It was given up, which closed its connection, and the next opened one |
| A refused batch | Those behind it waited 2 s inside, were refused, and each retried by itself after 250 ms |
| An owner, as the Python client saw it | It went to another node, which forwarded to the same owner |

## Options

| option | why not, or why |
|---|---|
| Refuse while a probe of the CPU is 1 s late, as 0.3.0 did | It lets everything in until the damage is done, and then nothing. One caller for each writer is never a "large holder" |
| A limit on bytes in flight, adapted to latency | On paper only. It cannot tell a slow store from a queue, so it would shrink just when more must be in flight |
| **A queue outside, with tickets that pass through the CPU's queues** | Clocks itself. A burst waits instead of being refused, and a waiting body is not read |
| HTTP/2 between nodes | On paper only. It would end the ports, but put all of one node's forwarded batches on one task, and parking is built on HTTP/1 |

## Each step

Millions of nodes a second at 1, 2, 5 and 10 times a load that the cluster just takes. The generator of the first row already had the second's client.

| | more writers | more batches | larger batches |
|---|---|---|---|
| 0.3.0 | 0.60, 0.84, 0.26 until it failed, 0.11 | 0.62, 0.88, 0.85, 0.86 | 1.54, 1.71, 1.88, 2.32 |
| the door with 0.8 s, paced retries, the calls' fixes, and later batches held behind a refused one | 0.60, 0.65, 0.66, 0.28 | 0.62, 0.69, 0.75, 0.73 | 1.55, 2.16, 1.61, 1.70 |
| a window for each stream in the client. From here on the 2 to 7 s of opening streams are left out | 0.44 at 5, 0.42 at 10 | | |
| a wait of 1.5 s, and 9 partitions in place of 8 | 0.68 at 5, 0.51 at 10 | | |
| a window that widens slowly while replies are slow, and tickets that travel together | 0.60, 0.82, 0.85, 0.75 | 0.62, 0.80, 0.80, 0.81 | 1.56, 1.77, 1.86, 1.76 |

The second row's changes were not measured apart. From it on nobody was suspended, and from the third on the cluster was normal within a second of the surge's end.
From the second row on, owners also merge their own logs, which costs ingest nodes some CPU.

## Wrong guesses

- *A refusal is nearly free.* Its connection, its body and its reply cost about half an append here. What counts is refusals for each success: they fell from
  120,000 to 27,000 a surge between the third row and the last.
- *Spreading retries at the rate of service is enough.* That settles at one refusal for each success, whatever the wait. Spreading them wider idles the CPU where writers
  wait for one another's nodes. A longer wait at the door is what helps: 1.5 s holds 10,000 writers at no cost.
- *Holding batches behind a refused one is enough.* By then each writer had opened three connections, 48,000 in all where the nodes' open files allowed 40,000.
  So a slow opening now starts the window at one.
- The first runs' "calm" load was already 85% of what the nodes could take in batches, which made every recovery look slow.
- The generator opened streams on other connections than it wrote on, so two first batches in three were forwarded. No real writer does that.

## Refusing early

A refusal's p99 was 3.2 to 4.2 s, of which the door's wait was 1.5 s. Most who waited had no chance from the start. Now an append that has waited half a second
stays only if those that stayed before it can enter in the next second, at the pace that it saw. It needs no estimate of the node's speed, and one pause of the machine
refuses nothing, since half a second of work may always stay. These are at ten times the load, on other machines than those above, and p99s range over four generators.

| | more writers: taken, refusals, their p50 and p99 | larger batches |
|---|---|---|
| before | 0.75M, 27,000, 1.6 s, 3.2 s | 1.76M, 2.0 s, 4.2 s |
| early refusals | 0.63M, 57,000, 0.6 s, 2.1 to 2.3 s | 1.47M, 0.9 s, 2.4 to 4.1 s |
| and they are told to stay away for the second that they did not wait; room for 1.5 times the pace, not 1.75 | 0.68M, 43,000, 0.6 s, 2.2 to 2.4 s | 1.80M, 0.8 s, 2.9 to 3.5 s |

At twice the load those machines took 0.65M from more writers, with a p99 of 1.2 to 1.4 s. By the nodes' own clocks, 0.7% of the last row's refusals took over 2 s
with more writers, and 7% with larger batches.

## Ten times the rate

Sixteen 4-core machines of each role and 32 stores of 2 cores took 15M nodes/s beside 2,000 queriers for 15 s, and then 0.6M for the other 150 s. Every node was idle but one store, whose host
took a quarter of its time. It had 21,900 connections, and failed reads for lack of files. All logs are striped over all stores, so all waited.

- A node's reads are bounded by class and not by store, so they gather at the slowest.
- Each of those is slow, and gets copies. The other 31 stores' reads earn the credit for them, which is up to twelve times that store's own load.
- The pool keeps 128 idle connections to a store. Each read beyond that opened one and closed it: 207,000 in three minutes.

So a node has as many places for reads at each store as it keeps connections, and sends no copy to a store that has a quarter of them taken. With one endpoint, as at S3, neither limit is near.
The two were not measured apart, and each run was on new machines, some of whose hosts took a quarter of their time.

| run | nodes/s | retries | most connections at a store | pack lag by quarter, s | query p99, s |
|---|---|---|---|---|---|
| before, 180 s | 15M, then 0.6M | about 9,000 | 21,900 | 23, 77, 121, 136 | 3.8 |
| after, 150 s | 11.2M | 0 | 2,600, in one sample | 30, 49, 60, 66 | 2.5 |
| with the mended [balancer](balancing.md), 12 compact machines and 8 generators, 300 s | 10.3M | 0 | | 55, 61, 63, 55 | 2.8 |

An independent check then found that a withheld copy kept its request from being retried, since a retry was made only when no attempt was open.

What holds it at 11M, from the second run:

- Writers of `search` fork from one another's nodes, so the slowest ingest machine sets everyone's pace. Two had three partitions in place of two, and sent 145 MB/s, which is about what a link carries.
- Nearly half of what ingest nodes sent was the logs' heads for the query nodes: 92 GB, against 109 GB to the store. Every query node follows every log, so that grows with the square of the cluster.
- Query nodes made 12 reads for each query, 74,000 a second, and 90,000 were throttled.
- Half of the compact machines were idle, since windows whose paths share blocks are not cut.

The last run's build also had [hurried commits](commit-protocol.md#hurried-commits).

## Left open

- **Refusals within 2 s.** The median is 0.6 to 0.8 s, but the p99 misses at ten times the load. Connections wait to be accepted, megabyte bodies share a full link,
  and a forwarded append may wait at two doors. `Expect: 100-continue` would keep refused bodies off the link. It was not tried: it costs each large batch a round trip, and urllib3 lacks it.
- The Python writer holds batches behind a refused one, but has no window, and was not measured.
- A limit of the link, with CPU to spare, does not close the door. Only memory bounds that.
- A parent whose owner takes 0.7 s is still read from the store, which costs more.
