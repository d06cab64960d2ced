# A home for each light tree

**A query node now relays a light tree's paths from one node. In a small fleet that took a path from 14.5 reads to 8.6. The target was four, and is missed.**

## The problem

In a fleet of 1,000 trees, a path 385 nodes deep took 23 reads, and six query machines were full at 2,500 queries a second.

A light tree's levels lag by minutes on purpose. Its path has about three nodes in each of a hundred blocks, and a block costs a head and then its keys or its body.
Paths share their trunks, so what matters is how often *one node* is asked about a tree. With the build from before this change and one query node:

| queries a second, for 1,000 nodes appended a second | trees | reads of a path |
|---|---|---|
| 0.47 | 30 | 5.1 |
| 0.21 | 50 | 8.9 |
| 0.08, at each of six nodes on separate machines | 1,000 | 23 |

These are three different runs, so they only suggest it. But each of six nodes does read the same blocks, and keeps the same manifests fresh.

## The reads by purpose

    rootline bench --phases fleet --trees 200 --writers 1000 --rate 70k --tree-life 1800 --batch-interval 1000 --queriers 6 \
      --link-rate 1G --link-delay 40 --warmup 110 --seconds 50 --ingest 2 --query 6 --compact 1 --memory 2GiB

One run each of a test build, with a switch for the relay and a line in the log for each read. Every answer was checked. The machine had a load of 200 to 900 on 32 cores,
so times are only a hint. The figures are all six query nodes' reads in the last 50 s, for each path.

| purpose | before | with homes |
|---|---|---|
| heads, from runs | 3.72 | 2.00 |
| keys or events alone | 2.65 | 1.59 |
| whole bodies | 1.89 | 1.20 |
| runs' indexes | 0.20 | 0.08 |
| pieces of the log | 0.24 | 0.15 |
| spans and their rows | 0.05 | 0.16 |
| looks for a log's last slot, and witnesses | 1.44 | 1.33 |
| partitions' manifests | 1.19 | 0.88 |
| watermarks of partitions that have no manifest yet | 0.79 | 0.31 |
| the levels' manifest | 0.83 | 0.72 |
| descriptors | 0.66 | 0.45 |
| hedges of all those | 3.59 | 2.33 |
| **all** | **17.2** | **11.2** |
| in the replies' headers: mean, p99 | 14.5, 57 | 8.6, 48 |
| kB read, by the headers | 136 | 86 |
| query nodes' CPU, ms | 9.1 | 7.3 |
| median and p99, ms | 106, 372 | 81, 300 |
| queries a second | 44 | 56 |

The queriers wait for their answers, so the second run asked more often, which by itself lowers the reads a little. The simulation has no such bias:
in `a_light_tree_is_read_by_one_query_node_and_not_by_all`, with 64 growing trees and four nodes, a path takes 7.4 and 7.7 requests without homes, and 3.2 and 3.4 with them.

## The design

It uses the relay of [routing-by-trunk.md](routing-by-trunk.md), with its fallback. The home is chosen by the tree's name, so the first node reads nothing.

- **A hot tree stays where it is asked,** by the rule for trunks: an eighth of one node's work. So a cluster with a few trees relays nothing. In the run above, about a third of the paths are of hot trees, by the benchmark's weights.
- **So does a tree with a path of 16,384 nodes or more,** once this node has seen one. Large replies are bound by the link, and a relay would send them twice.

It costs a relayed reply, 12 kB on average, a second trip over the network. A node remembers 4,096 trees, in about 250 kB. No check has changed, since the home answers as it would for any client.

## Not built

| idea | what the trace says |
|---|---|
| Read a small file whole | A light tree's runs have 1 to 8 MB, against 100 kB for a path. Trees of up to 4 MB are read whole already |
| Read a run's heads in large pieces | About 50 heads were read from each file. But all heads of the large fleet are some 24 MB a second for each node (estimated), and no cache keeps a minute of that |
| Read the whole body where keys are wanted | It could save about a tenth of the reads, for a quarter more bytes (estimated) |
| Fewer hedges | They are a fifth of the reads. Hedging 2% and not 25% has cost the median 15 ms. Renewals that nobody awaits need none |

My wrong guess was that indexes and the log's pieces mattered. They are 3%.

## What would give four

Blocks are still 5 of the 11 requests, and only levels can replace those: build a light tree's levels early once its home is being asked for paths.
Renewals are 3.7. Each partition looks for its last slot every second, where one look at each log might serve all its trees, and the levels' manifest is reread every second although it changes every few minutes.
