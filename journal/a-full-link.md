# Serving the oldest reply first on a full link

## The problem

With 200 queriers on 1 Gbit/s the p99 was 29.6 s, though 200 mean replies take 14.3 s. A reply gave up its turn when its socket blocked, so TCP shared the link equally, and the largest reply took 200 times as long as alone.

A fixed number of senders cures that, but then eight stalled clients stop a node. And the node is not told its link's rate.

## A link for the benchmark

`--link-rate` is a relay in the benchmark's process. Its connections book slices of one clock, and read from the node only as those leave, through a receive buffer of 128 KiB. It was checked against `tc tbf rate 1gbit burst 1mb latency 20ms` on the loopback of a network namespace, with an MTU of 9,000 and BBR. These are single runs on a machine with a load of 60 to 100, without appends.

| 1 Gbit/s, two nodes | `tc`: median / p99, s | queries a second | relay: median / p99, s | queries a second |
|---|---|---|---|---|
| before | 11.6 / 35.4 | 14.8 | 10.9 / 28.5 | 14.4 |
| with the line | 13.6 / 14.8 | 14.7 | 13.3 / 20.2, and 22.5 | 14.7 |

The rates agree, and real TCP is less fair than the relay. With one node, `tc` gave 16.2 and 15.9 s, which is 17% and 12% over the roofline. That kernel had no `netem`, so the delay is checked only by a unit test.

The relay's 20 and 22.5 s came before two changes, which were not measured apart. A connection could book all 4 ms that were free before another woke, and now yields after each slice. And under that load some clients changed node, so one node had 150 replies and the other 15, with 7 and 4 lanes. The fewest lanes are now 2.

## Options

Only the last was built. The others fell to reasoning.

| how the node knows that its link is full | why not |
|---|---|
| a fixed number of lanes | slow clients fill them |
| `TCP_INFO` says who is limited by the receiver | behind a proxy everybody is. And 100 clients on slow links of their own look like one full link |
| the fewest lanes that keep the total rate | two nodes on one link each gain by adding lanes, until both have all |
| a reply under some fixed rate loses its lane | with 200 on the link all are under it |
| **close three lanes in four, and see whether the rest get faster** | chosen. It holds replies back only where that is seen to help |

The kernel would take 4 MB of each reply and send it out of turn, so sockets have a `TCP_NOTSENT_LOWAT` of 256 KiB. A reply that waits for a lane does not count as queued for the engine, so it gives its memory up as a slow client does.

## Tuning, in simulated time

The figures are the p99 over the time of 200 mean replies. One node gave 1.09 in every variant. The sum of 200 sizes varies enough to explain 1.06 of that.

| variant | two nodes, 1 Gbit/s | two nodes, 10 Gbit/s | four nodes, 1 Gbit/s |
|---|---|---|---|
| halve the lanes, and ask for a gain of 1.2 | 1.89 | | |
| quarter them, 1.3, the better of two tests | 1.13 to 1.19 | 1.18 to 1.30 | 1.8 to 2.3 |
| the best of five tests | 1.11 to 1.14 | 1.15 to 1.35 | 1.4 to 1.6 |
| the same, resting 2 s, and not counting refills | 1.11 to 1.16 | 1.14 to 1.58 | 1.5 to 2.1 |
| **the same with 1.2**; the rest is now 3 s | 1.10 to 1.16 | 1.12 to 1.21 | 1.3 to 1.4 |

- **Halving failed with two nodes.** It gains only a third there, and the other node's own tests drown that.
- **The best of five then believed in links that were not full.** A reply that gets a lane first refills its socket at once, which doubled the pace of a short measurement. A hundred slow clients stayed in four lanes, and some never finished. Those bytes no longer count.
- **Old proofs outlived their clients.** When those who filled the link left, the slow ones stayed in four lanes for 18 s. A fall of the total rate to a quarter now starts the search again.
- **Raising the bar for a fast reply during a test lost.** A client on a fast link of its own was caught in the line, and took 3.7 times as long.

Beside 50 slow and 100 stalled clients, the others get 1.12 to 1.14. A hundred slow clients on links of their own lose 4 to 7% on average to the tests, and up to 45% for a reply that one catches. A fast client beside them loses nothing.

## Results

On a quiet machine with 32 cores, three runs of each program in turn. The tree has 5M nodes of `search`, and every answer was checked. The link's runs had 150,000 appends a second, and some ran side by side.

| p99, s | before | after | 200 mean replies | over that |
|---|---|---|---|---|
| 1 Gbit/s, one node | 29.6, 29.6, 29.6 | 15.05, 15.64, 15.05 | 14.29, 14.85, 14.22 | 5%, 5%, 6% |
| 1 Gbit/s, two nodes | 29.6, 29.5, 29.5 | 15.61, 16.52, 16.10 | 14.07, 14.59, 14.27 | 11%, 13%, 13% |
| 10 Gbit/s, one node | 3.43, 3.43, 3.51 | 1.61, 1.56, 1.61 | 1.48, 1.45, 1.47 | 8%, 7%, 9% |
| 10 Gbit/s, two nodes | 3.33, 3.34, 3.45 | 1.63, 1.99, 1.69 | 1.45, 1.44, 1.46 | 13%, **38%**, **16%** |
| loopback, 1.5M appends a second | 0.55, 0.39, 0.40 | 0.49, 0.42, 0.48 | | |
| the same, queries a second | 631, 833, 887 | 752, 842, 786 | | |
| loopback in JSON, no appends | 1.00, 0.99, 0.97 | 0.96, 0.95, 0.98 | | |

Loopback's medians in Arrow are worse, by 6% in rate and a fifth in the p99, but lie inside the old program's range. Three runs cannot tell. A line then formed after 0.4 s, which replies on loopback come near, so that is now 0.8 s. The other suspect is the low-water mark. Neither that change nor the reset above has been timed on real sockets.

On a link the median rises to the mean, from 11.6 to 14 s, and a query takes a fifth more CPU.

## What is left

- Nodes that share a link get equal shares only roughly. Four are 30 to 40% over in the simulation. They could agree on their lanes.
- A node has one line. A client on another link waits in it if its rate is within four times the pace.
- Beside one fast client that asks without a pause, 50 clients on 100 Mbit/s had a p99 of 1.9 times the roofline in two seeds of six, which is what they get without a line.
- With sockets that buffer 660 KB, the simulation at 10 Gbit/s gives 1.55, since replies pass as fast. The relay does not show it.
- Exports and unions are not in the line.
