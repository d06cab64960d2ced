# A slow query node only does less

**The problem.** In every run on separate machines, the query machine that had lost 40 to 75% of its cores had over 95% of the slowest paths. Its p99 was 2.7 to 5.9 s, and its peers' about 1 s.

**The cause.** A client stays with one of its URLs until that fails. So each node had a third of the queriers, each with one path in flight. A node with a third of the speed then takes three times as long for each.
No path was passed between nodes in the runs below, and none was refused.

## The options

| option | verdict |
|---|---|
| The slow node passes paths to a peer | It would receive and send each reply, and sending is a third of a path's cost on real links. Not built |
| It refuses with 429, which makes our clients leave | A caller with one URL would get errors in place of slow answers. Not built |
| It names a better node in a header | It needs the peers' loads at every node, and a change to the API. It would help clients with one path in flight, which the chosen rule does not. Not built |
| Clients send a share of their paths elsewhere, and steer that share by the times | Queriers that ask again at once all pile up at any node that gets slightly too large a share, and the times show that late. Not built |
| Clients choose the node with the fewest paths in flight | That is what they had: a third at each |
| **Clients predict a path's time, from the paths in flight and the time that each has lately added** | Chosen, in both clients. The prediction rises as soon as paths pile up |

A path leaves its usual node only if four are in flight there, and another node promises to be 1.2 times as quick. So a lone engineer keeps the node that has their paths cached.

## What it gained

Three query nodes had one core each, and another program took two thirds of one. The queriers asked for the usual mix for 40 s, beside 100,000 appended nodes a second. Every answer was checked.

| | p99 before, s | after | a path's mean at the slow node and at the others, before | after | paths a second, before | after |
|---|---|---|---|---|---|---|
| 200 queriers | 2.45 | **1.22** | 2.1 and 0.54 | 0.95 and 0.80 | 268 | 235 |
| 60 queriers | 0.63 | **0.35** | 0.48 and 0.13 | 0.18 and 0.16 | 326 | 337 |
| 200 queriers, and no slow node | 0.79 | 0.60 | | | 341 | 459 |

Each figure is from one run, on a machine whose other cores were full. All three nodes had no idle time before or after, so the differences in paths a second are probably that machine's.
The healthy nodes' paths take longer than before, since those nodes now have more queriers. Python's rule has a test, and was not timed.

On nine machines, with a third of one query machine taken, that machine answered 13% of the paths. Its p99 was 0.84 s beside 0.75 s at the others, and the longest path took 1.3 s. Before, it had 1.55 s beside 0.9.
Both are single runs, and the later one also had other changes to paths and proofs.

## What is left

- Only the forks and clones of one client share what they know. Programs that each have fewer than four paths in flight stay where they are, and so do callers behind a load balancer, whose own rule decides.
- In a tree that outgrows the caches, nodes pass paths to [their trunk's home](routing-by-trunk.md), whatever its speed. That was not run.
- A client with many paths in flight now also tries its other URLs once its usual node takes half a second. That includes any ingest nodes among them.
