# The priority of scans

## The problem

A query node runs at a niceness of 8, so that commits on the same machine come first. Its paths are computed at 12. Scans and SQL added 14, which Linux cut to 19. That protects paths, but niceness counts against every program in the same session or control group. At a load of 190 on 32 cores, a query of 2 s [ran into its limit of 100 s](spread-scans.md#what-remains), on a node that had no path to serve.

## The choice

A query node's scans and SQL now begin at 12. A request for a path lowers them to 19, and for 10 s new ones begin there. SQL's process is lowered at once, and a scan's thread before its next job. So under the main job the priorities are what they were. Its p99 was not measured again.

A process cannot raise its priority without privileges. So a thread that has yielded stays low until it ends, which a scan's does after 10 s without work.

The query was a join of 2,000 nodes with themselves, in development builds. The query node had one core, alone or with two busy loops. The builds took turns, at a load of 60 to 74 on 32 cores.

| seconds | alone | beside the loops |
|---|---|---|
| before | 0.19, 0.18, 0.18 | 20.6, 22.2, 20.7 |
| after | 0.23, 0.19, 0.16 | 5.6, 5.5, 4.8 |

That is four times faster, and still far from a fair third of the core. The rest is the niceness that paths have too.

## Options that were not built

| option | why not |
|---|---|
| A smaller niceness for all scans | They were only seven steps below paths, so any gain would come out of the main job |
| Query nodes at the usual priority | It would gain another six times by the kernel's weights, but [made acknowledgements slower](sending-in-order.md) |
| A session for each query node of `rootline up` | Niceness would then count only within the node. It changes how all local benchmarks share the cores, so it needs them run again. It is the next thing to try |
| Two pools for scans, one of each priority | A scan would recover as soon as paths stop, but each thread holds several MB |
