# The benchmark's trees and its checker

## The problem
The layout model's trees are arrays of a billion rollouts, in which a path changes writer after every rollout.
Neither carries over to a load through the API.

- A generator cannot hold 30 billion nodes, and a checker needs any node's parent and events.
- A parent in another stream must be acknowledged first. The model's *search* path has about 24,000 such changes
  and its *scatter* path 400,000: at 5 ms each, two minutes and half an hour of pure waiting.
- At 300M nodes the model's *search* is only about 35,000 deep, because a parent is at least 4,000 rollouts back.

## Options
| option | why not |
|---|---|
| keep the tree in memory, as the model does | 22 bytes a rollout is 22 GB at full size, on every generator |
| change writer after every rollout | the waits above |
| keep a lineage with one writer, contiguously | a path touches 400 blocks, and needs no packs |
| **generations, lanes and turns** | chosen |

The first three were ruled out by arithmetic, not built. In the chosen one a writer holds a lane for about six
generations. Each generation is at least 1,024 ids wide, so a path enters a new block at nearly every rollout but
changes writer only at every sixth. Rollouts come in pairs of 60 nodes, which keeps the model's lengths of 1 to 59
and lets one hash find the rollout of any sequence number.

Blocks touched by a 400,000-deep path:

| shape | model, full size | here, 30M nodes | writer changes here |
|---|---|---|---|
| search | 23,855 (at depth 364,000) | 23,140 | 4,301 |
| comb | 26,343 | 25,812 | 4,301 |
| islands | 13,384 | 13,335 | 4,444 |
| scatter | 390,675 | 32,007 | 4,000 |
| old-forks | 23, with no trunk | 4,009 | 4,008 |
| backtracking | not modelled | 3,173 | 250 |

*Scatter* touches every block that the tree has, so it needs 410M nodes to match the model. For that it has one
lane up to 800M nodes, and loads through one stream at a time. More lanes would load faster and divide the blocks
touched by their number.

A live phase does not keep the history's ratio of depth to nodes: at 1.5M nodes/s a 300M-node tree would gain
2,000 levels a second. It widens to one lane a writer and gains tens of levels a second, as the model's full-size
tree does. Its parents are two generations old, at least 0.5 s, so that a schedule with no waiting is possible
while acknowledgements take less than that. The model's youngest parents, 80 ms old, could not be sent on time.

## Checking
Comparing 400,000 nodes costs tens of milliseconds, and the queriers can get thousands of replies a second.
Sampling nodes or replies would miss rare wrong answers. Instead the checker walks up from the leaf, and remembers
each piece of reply that it has compared by its hash and last node. It never needs to map an id back to a node.

Against a throwaway in-memory server on a shared 32-core machine, beside 1.5M appends a second, the generator took
and checked 2,741 replies a second for rare kinds on 8 cores, and 931 a second (11 GB/s) for all events on 11. The
writers alone took 1.7 to 2.3 cores. In the profile, socket copies, joining chunks and hashing led; making events
was under 5%.

At first a querier could have one unchecked answer. It then waited for checks 1 to 5% of the time, so the limit
became 1 GiB for all queriers together.

That was still on the clock. Against the real engine checking took 7 to 9 of 32 cores, and in *islands*, where paths
share nothing, the queriers waited for it 85% of the time. Fewer than 200 queries were in flight, so the p99 was too kind.

| option | verdict |
|---|---|
| keep whole replies and check after the phase | not built: 11 GB a second |
| check a sample | not built: it misses rare wrong answers |
| **cut and hash as a reply arrives, keep each new piece once, compare on idle cores** | chosen |

A querier now holds no more of a reply than one piece. Checking threads have Linux's idle policy, so a lock that one
of them held could stall a querier for long. They therefore share no map with the queriers, and wake no task: a reply
is a list of pointers to its pieces, and whoever waits for checks polls a counter. The Arrow schema and end marker are
now compared too.

## Many generators
Generators met at a barrier after each epoch, by posting a note in the cluster and polling for the others'. That added
a commit and a fresh read to the slowest transfer, 2,000 times. The load ran at 4.6 to 6.4M nodes/s on a cluster that took 23M.

| option | verdict |
|---|---|
| interleave groups of lanes | in *search* a turn forks from about 34 random lanes, so closed groups would be another tree |
| post each acknowledgement as a note | the same two waits, and far more notes |
| **each generator serves its acknowledgements over TCP** | chosen; the price is that generators must reach each other |

With four generators on one crowded machine, the `s3` profile and 2M nodes in 50 epochs, the load took 18.2 and 17.8 s
with the barrier, and 9.8 and 11.9 s without. With the `instant` profile the machine's other work decided: 9.6 and 4.8 s
against 8.5 and 10.0 s. A turn still waits for the slowest of its 34 parents, which is the tree's own chain.

ZSTD is over half of a generator's CPU time with `--compress`, and making events about a seventh. Its faster settings
did not pay, so it stays at level 1. For one node's bodies, 66.5 bytes:

| codec | ns | bytes |
|---|---|---|
| ZSTD 1 | 169 | 16.7 |
| ZSTD -1 | 130 | 29.2 |
| ZSTD -5 | 93 | 35.4 |
| LZ4 | 116 | 33.9 |

## Wrong guesses
- Making a node was to cost 60 ns. It costs about 80, and encoding it as Arrow 60 to 250.
- The planner adds generations until the newest node is deep enough. In *wide* the newest node hangs from a
  higher hub, so it never was, and planning never ended. Shapes with a trunk now measure their first node.
- Latency first counted the queries that began after the warm-up. On the engine without packs a short phase then
  counted none, since the first queries outlasted it: the rule dropped exactly the slowest. Now any overlap counts.

## Bodies
Digits are random, and the templates have slightly more of them than those of the peers' generator. Bodies laid
end to end shrink 3.93 times with zstd level 1 (the peers': 3.99), 3.20 with level 3 (3.26) and 3.44 with level 9
(3.51).
