# Leaving a frozen query node

## The problem
While a node is killed or frozen, the main job's p99 should stay within twice the calm one. These are single runs of `bench` on 32 cores at the brief's load, with two query nodes and a fault of 4 s.

| fault | calm p99, ms | during the fault |
|---|---|---|
| a query node is killed | 544 | 548 |
| an ingest node is frozen | 510 | 535 |
| a query node is frozen | 453 | 1,323 |

Only the last missed. A frozen node resets no connection, and the Rust client needed at least 0.9 s of silence to give it up. The Python client needed 10 s.

## Options
| option | verdict |
|---|---|
| shorter timeouts | An overloaded cluster would have every query sent twice |
| send a copy to another node after the usual p99 | The same, and by then the target is lost |
| **move once the node fails a probe that another node answers** | An overload slows both probes alike. The first query is dropped, so no load is added |

Only the last was built. A client probes after 0.1 s of silence, and asks the other node 0.1 s later. Both waits grow with the query's age, so a long scan makes few probes and outlasts a short pause.
A client with one URL, such as a load balancer's, gains nothing from this.

## Afterwards
| fault, one run each | calm p99, ms | during the fault |
|---|---|---|
| a query node is frozen | 444 | 944 |
| an ingest node is killed | 455 | 1,061 |

Both missed the target, at 2.1 and 2.3 times.

## A query keeps its age
A query that moved started at the back of the other node's queue. Now a client sends `Rootline-Age-Ms` with a retry, and the node sends older replies first. It believes at most 1.5 s, and only for that order.

## A killed owner's half slot
With 12 queriers, so that CPU played no part, the p99 during the kill was 4.1 times the calm one. The slow queries were for fresh leaves, with up to 19 rounds and 1.7 s.
A busy writer that dies often leaves a slot with one copy. A reader polls 400 ms for the other, and read no piece until it knew the log's end. But an acknowledged leaf is in an earlier slot, and finding it needs no proof.
So the slots that count are now read during that wait. In the story of this case, the leaf took 505 ms before, and takes under 200 now.

## With both
This is one run on 32 idle cores at the brief's load, with faults of 4 s. The calm p99 had also fallen by other changes, and neither change was run alone.

| p99, ms | calm | during the fault | in the 4 s after it |
|---|---|---|---|
| a query node is frozen | 336 | 577 (1.7 times) | 365 |
| an ingest node is killed | 419 | 422 (1.0 times) | **940 (2.2 times)** |

The last cell misses the target. In that phase the slowest hundredth of the queries took 4.8 rounds. I suspect the takeovers when the node returns, and have not traced it.
