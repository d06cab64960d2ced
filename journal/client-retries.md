# When the client retries

## A frozen node

Appends must resume within 5 s of a freeze, while an honest cold query may take longer than that, so no single timeout serves both. The client
instead probes `/healthz` once a node has been silent to all calls for 1 s, and gives the probe 1.5 s.

With 4,000 clients sending 16,000 batches a second to two mock nodes, SIGSTOP on one cost its 2,000 clients exactly one retry each, and the slowest
append took 2.7 s (shared 32-core AMD EPYC).

## Gaps in a pipeline

At first a batch that got `sequence_gap` backed off like any other. One lost batch then put every batch behind it to sleep for up to 750 ms, in turn.
The test that writes 6,000 nodes through a mock that fails a fifth of its appends took 8.8 s. Now such a batch waits for the missing one's
acknowledgement and is sent again at once; the same test takes 0.8 s.

## A long query whose node falls silent

On a machine with a load of over 150, `copy-paths` of 10,000 paths ended with "the node does not answer". The first guess was that a union blocks the
node's threads. It does not: unhindered, `/healthz` never took over 0.15 s. With the query node on 4 cores beside 14 busy loops, it took up to 0.56 s,
and each union took 19 to 28 s instead of 2. A quick node gets only 0.53 s for a probe, and the command retries for 15 s, counted from the call's start.
So one late probe after the 15th second ended the command without any retry. The failed run left no log of its node, so this is the likely cause, not a proven one.

Now the time until the node was last heard does not count, if it then failed a probe. Each such silence still costs its own time, so the attempts stay few.
A reset connection or an error reply gets no such credit: those cost almost none of the deadline, so a query that always fails late would be repeated dozens of times.
With that load and a pause of the node for 3 s in the 17th second, the old command failed as in that run, and the new one copied all paths in 39 s (one run each).
