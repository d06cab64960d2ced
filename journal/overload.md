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

## Left open

- **Refusals within 2 s.** The door refuses at 1.5 s. Clients saw a median of 1.6 to 2.1 s, but a p99 of 3 to 4 s at ten times the load: connections wait to be
  accepted, megabyte bodies share a full link, and a forwarded append may wait at two doors.
- The Python writer holds batches behind a refused one, but has no window, and was not measured.
- A limit of the link, with CPU to spare, does not close the door. Only memory bounds that.
- A parent whose owner takes 0.7 s is still read from the store, which costs more.
