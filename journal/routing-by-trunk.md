# Letting the query nodes' caches add up

## The problem
A lineage of 400,000 keyed nodes takes 24 MB of cache, so a node of 4 GiB holds about 50. Every query node is asked for every lineage, so more nodes hold the same 50.
A client cannot route by itself, since a leaf's id says nothing about its trunk, and many clients sit behind a load balancer.

## The rivals
All three were built, and [rivals/routing.patch](rivals/routing.patch) has them behind one switch, with the script.

| rival | how |
|---|---|
| relay | The node that is asked finds the leaf's trunk, asks that trunk's home for the whole path, and passes the bytes on |
| redirect | The same, but it answers 307 and the client asks the home. Only clients that offer it, and that can reach every node, can use it |
| frames | Each stored frame has a home. A node with a full cache fetches other nodes' frames from them and not from the store, and keeps them in a small cache apart |

A hint for the next query was not built: the next leaf's trunk is as unknown as this one's.

These runs had 35 lineages of 200,000 nodes in `islands`, four query nodes of 512 MiB that hold about 12 each, and 12 queriers with the usual mix. Every answer was checked.
There are two runs of each, on a busy machine, so trust the CPU time and the bytes.

| | query nodes' CPU, ms a query | MB read from the store | reads | queries a second | p99, ms |
|---|---|---|---|---|---|
| none | 38, 32 | 2.1, 2.2 | 25, 26 | 170, 135 | 197, 284 |
| **relay** | 20, 18 | 0.56, 0.59 | 9, 9 | 253, 271 | 179, 167 |
| redirect | 18, 23 | 0.66, 1.0 | 9, 15 | 187, 131 | 284, 352 |
| frames | 31, 32 | 0.23, 0.26 | 10, 10 | 175, 75 | 219, 494 |

The reads are those in the replies' headers. In the trial they left out the first node's look for the leaf, and with frames the home's reads.

**The relay was chosen.** Its extra copy costs about 2 ms, far less than the miss that it saves, and it needs nothing from a client. A redirect would need the relay beside it for plain clients. Frames read the least,
but a miss is mostly CPU: heads, short spans and rare kinds are decoded and encoded again on every node. The relay's price is that a relayed path crosses the network twice. On loopback that is cheap, and no real network was measured.

The finished relay was then run against the same build without it, on 32 idle cores. There were 120 lineages of 400,000 nodes, four query nodes of 4 GiB, 200 queriers and 500,000 appends a second.

| | p99, ms | queries a second | CPU, ms a query | MB read |
|---|---|---|---|---|
| none | 1,333, 1,463 | 346, 350 | 42, 34 | 2.8, 2.7 |
| relay | 894, 907 | 490, 482 | 28, 29 | 0.56, 0.76 |

An earlier run of all the rivals at that size lost much of its CPU to the host. There the relay and the redirect had the best rates, 234 and 237 a second against 190 for frames, but frames had the best p99, 1.7 s against 2.4 and 2.3.

## When to pass a path on
Hashing every query would make the case that fits pay for the second hop, and would put a hot trunk on one node. So a node passes nothing on until its cache is full and it has had to read again
a trunk that it had answered for. Until then the check is one comparison. Afterwards it still keeps the trunks that it has not lost, and any that would be an eighth of its home's work.
A full cache alone is no sign, since the ends of old paths fill every cache in time.

A trunk is named by the path's node at the largest power of two below seven eighths of its depth. The root would be one name for all lineages that share a start. The tower's highest link is free, but changes as a lineage grows.

A test now relays over TLS with tokens. `rootline chaos --tokens --trunks 24 --memory 256MiB` relayed paths under faults and kept every promise. With only three trunks it relayed two paths in 45 s, since such trunks count as hot.

## What is left
- Both nodes look the leaf up, so a relayed query for an unseen leaf takes up to two more rounds.
- Trunks are spread by hash alone, so a few dozen are spread unevenly.
- If a home freezes in the middle of a reply, that transfer breaks after a second. Before the reply, the first node answers itself: in one trial after 0.83 s, and at once from then on.
