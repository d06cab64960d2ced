# One claim for a job, however many nodes work on it

## The problem

The levels must hold 15M nodes/s in one tree. On twelve compact machines at 4 to 6M, their lag [rose to 54 s](ten-times-the-rate.md) while those were a sixth busy. Reading the code, and timing each step, gave these causes.

| step | cost | cure |
|---|---|---|
| Each share was a claim | Two swaps of one manifest for each, and a list. At about ten swaps a second, 32 shares take 6 s on any number of machines | Shares are tasks of the job's one claim |
| A job above the lowest level ran on one node | Up to 268M nodes, or minutes | It has shares too, by cell. A list carries its nodes' rows, so cutting it takes no lookup |
| Each share wrote a run of rows | Every lookup asked them all, until a merge on one node | Shares send their rows to the job, which writes one run for each 131,000 |
| Marks were read a page at a time | **10 s for one window of `scatter`,** whose lineages mark together | One request for each file |
| A partition that had archived an untaken run counted as far behind | At 15M nodes/s that is always so. Windows were then due at once, and each read its whole reach | Only 16 waiting runs count |
| Shares were ranges of the marks' ids | The next level goes by cell, so each of its parts read a sliver of every share's files | The exchange deals stretches to shares in the order of cells |
| An owner whose merge took longer than the log's fill left the log to the keeper | A slow store made the keepers read half of all slots back from it | It does so only when the log has left its memory |
| A merge took at most 64 MiB of a log | That bounds a partition at 20 to 30 MB/s | Up to 192 MiB, where memory allows |

Only the fourth cost was measured by itself. The seventh is my reading of that run, and the others are estimates.

## The options for shares

| option | verdict |
|---|---|
| Each node claims its own, as before | Needs no calls. But it needed offers, wake-ups and rules for yielding, and the swaps do not scale |
| One node claims them all in one swap, and runs each on another node | Each keeps its job number, so garbage needs nothing new. The lists and the many runs stay, and nothing hedges. Not built |
| **Tasks under one claim** | Chosen. The exchange's rounds, the shares and a pruning's tasks now use one `Crew` |

The price is a new sort of garbage. Only rows name span files, so a hedge's loser would leave its files in a published job for ever. Each attempt therefore has 256 file names of its own, and the job publishes
which attempts it did not use. A job whose node dies loses all its shares, which is a few seconds of work in the lowest level and can be minutes above it.

## One way to deal with a large window

A window that did not fit in memory kept its payloads in compressed buckets, gave some up, and gathered those again. The exchange does that job, also on one node, so the buckets are gone.

## Measured

`scale-levels SHAPE NODES CORES RATE SECONDS` with keys, on an idle machine with 32 AMD EPYC cores. Each row is the last windows of one run, before the cure for the marks. A slip in my script lost these runs' lags,
so the times are from the jobs' own logs.

| shape | nodes × cores | rate | a window every, s | its job, s | plan | trace | gather | shares |
|---|---|---|---|---|---|---|---|---|
| `islands`, 60 s | 3 × 4 | 1.5M | 5 to 7 | 4.5 to 5.7 | 0.6 | 0.2 | 1.5 to 2.6 | 1.4 |
| `search` without keys, 48 s | 6 × 1 | 4M offered | 5 | 4.1 to 5.0 | 0.7 | 0.3 | 1.8 | 0.9 |
| `shuffle`, 128 s | 3 × 4 | 1.5M | 14 to 17 | 16 to 18 | 1.7 | 1.8 | 7 | 5 |
| `shuffle`, 100 s | 12 × 1 | 1.5M | 15 to 18 | 18 to 20 | 2 | 2 | 7.7 | 6 |
| `scatter`, one wave of 1.36M spans | 3 × 4 | 1.5M | | 19.2, half of it for the marks | | | | 9.3 |

Twelve nodes with one core do nearly what three with four do.

On [separate machines](ten-times-the-rate.md), with the first six cures, 15 compact machines had a lag of 26 and then 37 s beside 15M nodes/s. That lasted 92 s, so it does not show a flat lag.

With all the cures, on 3 × 4 cores at 1.5M, one run each:

| shape | most lag by quarter, s | busy by quarter | before, in 90 s |
|---|---|---|---|
| `scatter`, 90 s | 10, 9, 20, 32 | 2, 7, 51, 47% | 19, 18, 25, 44 |
| `shuffle`, 112 s | 15, 29, 34, 37 | 20, 58, 73, 76% | 14, 20, 29, 30 |

**`shuffle` has not gained, and may have lost a few seconds.** It uses nine of the twelve cores before level 10 has begun, and the rest probably idle at the ends of rounds. In a profile, zstd is 47%: half to decompress
each block of the reach again for each window, and half to compress copies of 64 nodes, parcels and rows. Nothing else is over 10%.

Windows in work together slow one another down, and each reads the whole reach. So the second now waits 14 s in place of 7, and the third 32 s. Undoing that [gains nothing](limits-of-the-lag.md).

## At 15M nodes/s and 30 billion nodes, on paper

For `search`, from the costs of a node on separate machines and above.

| | with keys | without |
|---|---|---|
| stored, for a node | 85 bytes, of which keys' rows are 30: the archive's table repeats the run's | about 35 |
| in all, and in store machines of 30 GB | 2.6 TB, 85 | 1.05 TB, 35 |
| the lowest level | 0.7 µs and 104 bytes read: 11 cores and 1.6 GB/s | 0.5 µs and 76 bytes: 8 cores and 1.1 GB/s |
| archiving, and three merges of each key's row | 0.7 µs and 110 bytes moved: 10 cores and 1.7 GB/s | little |
| the logs' merges, if owners are over half busy | 8 cores and 2.1 GB/s | 1 GB/s |
| the levels' manifest | a few KB, swapped about once a second | the same |

Full runs are never merged again, and a table's merge stops after 256 MiB, so no job grows with the tree. Slots and parcels come on top until they are collected, which with the default `--replica-lag` would be 2 TB of slots.

An exchange of R gathers and B shares makes R × B reads of parcels. That is still a square, but both are bounded by about 18 for each node, so on 20 nodes a parcel has 150 KB or more.

## Not built

| idea | why not |
|---|---|
| No copies of shallow trunks | When a path outgrows the limit, its top must be copied from blocks that are many reaches old. No shape of the benchmark would gain, since all its lineages begin deep |
| Common kinds once in the top level | Their own frames are what lets a query for logs [send stored bytes](shared-columns.md) |
| Parcels from node to node | It would halve their crossings. But they would need memory until they are fetched, and a node that dropped some would make every share read all blocks |

## Wrong guesses

- That `shuffle` mostly waited. Its nodes were 57% busy over a run whose start has no marks, and are 76% busy later.
- That `scatter`'s small shares waited for the store. It was the window, reading its marks.
- That joined blocks hide an anchor's earlier trails from the exchange, because a profile showed shares reading blocks. That run's windows were too small for an exchange.
