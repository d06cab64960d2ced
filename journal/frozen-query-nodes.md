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

Both miss the target, at 2.1 and 2.3 times. A query that moves starts at the back of the other node's queue; sending its age along was not tried. The killed ingest node was not measured before, and was not traced.
