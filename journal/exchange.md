# An exchange, so that all compact nodes share a window

## The problem

Blocks arrive by time and stream, and the lowest level needs their nodes by path. That is a sort. Where paths pass through one another's blocks, any part of a window's marks needs nearly all
the blocks of the window and of its **reach**, the time that a stretch takes to grow. So such a window was one job, with two results:

- A job's time grew with the rate, whatever the number of machines. At 7.3M nodes/s, nine of twelve compact machines idled while the lag rose.
- A window of W seconds reads (reach + W) / W times the log, and one node's memory bounded W. So the cost of a node grew with the rate.

## The options

| option | verdict |
|---|---|
| One job for a window | As above |
| Spills that the log's merge pushes | [Built earlier, and lost](pull-against-push.md): it copies dead ends too, on the busiest machine, and still reads the whole reach |
| Copies cut by time and not by anchors | Each block is read once, but a copy is as short as W. At ten times the rate it has the nodes of one or two blocks. Not built |
| Each share asks the blocks' keepers | Every block is decoded once for each share, unless the whole reach stays decoded in memory. Not built |
| Rounds of claimed jobs | Twelve nodes claim and publish each round at the same moment, at about ten swaps a second on one manifest. Not built |
| **Rounds of tasks under one claim, and then the shares as before** | Chosen |

The window's job hands out three rounds of tasks by calls: plan, trace and gather (`levels/build/exchange/mod.rs`). Only the nodes of marked stretches cross the store. Three rounds are enough because an anchor's entry
names its trail and the starts of the earlier ones, and a merge never makes such an entry thin.

The result is only a prefetch. A share runs the old code, and reads from blocks whatever its parcels lack. So large events, hot trunks, damage and lost parcels need no second set of rules, and no manifest changed.

## In the simulation

One window of 51,200 nodes in 256 braided lineages, with each compact node's link at 0.5 MB/s and no time for the CPU (`more_compact_nodes_build_one_window_sooner…`, before the tuning below).

| compact nodes | 1, with no exchange | 2 | 4 | 8 |
|---|---|---|---|---|
| seconds until nothing lags | 54 | 59 | 33 | 19 |
| MB of runs read | 19.8 | 14.6 | 13.1 | 13.7 |

**Two nodes gain nothing here.** This window has no reach before it and its events do not compress, so the exchange doubles the bytes on the links. Each doubling after that gains 1.7 to 1.8 times.

## With processes

`scale-levels SHAPE NODES CORES 1.5M 90`, with keys, on an otherwise idle machine with 32 AMD EPYC cores. Each row is one run. Bytes and µs are the lowest level's, for each node appended, so a level that is behind shows too few.

| shape | nodes × cores | | most lag by quarter, s | least and most busy | read / written / µs | peak MiB |
|---|---|---|---|---|---|---|
| `shuffle` | 12 × 1 | one job | 15, 27, 42, 61 | 1%, 79% | 357 / 13 / 2.6 | 771 |
| | | exchange | 15, 25, 33, 44 | 49%, 70% | 303 / 62 / 3.4 | 629 |
| `shuffle` | 3 × 4 | one job | 15, 25, 30, 38 | 37%, 46% | 224 / 28 / 2.5 | 1,938 |
| | | exchange | 14, 20, 29, 30 | 56%, 59% | 367 / 67 / 3.4 | 1,542 |
| `islands` | 3 × 4 | exchange | 11, 16, 17, 18 | 31%, 41% | 146 / 71 / 1.7 | 1,113 |
| `scatter` | 3 × 4 | shares by id | 19, 18, 25, 44 | 21%, 24% | 22 / 21 / 1.2 | 1,421 |

About half of what an exchange writes is parcels. So twelve small nodes built about 2.4 times as much as before. `shuffle` has its full load of marks only after 40 s, and no run is long enough for level 10 to reach its own.

The nodes were far from full while the lag rose. A trace showed shares of 0.6 s of CPU that took 2.2 s, in three waves, and reads that came at an even 100 MB/s. Four things then changed together: three tasks on a node
in place of two, at most as many shares, twice the memory for reads in flight, and an even part of the shares for each node, where the last to look had taken all that were left.
**They have not been timed.** On a busy machine the levels' threads get too little CPU for a lag to mean anything.

## What was left

[One claim for a job](one-claim.md) takes these up.

- Each bucket reads a parcel from each task, so the requests grow with the square of a window's size. By estimate that is 2,500 reads a second at 15M nodes/s of `islands`.
- The lineages of `scatter` all reach their anchors at about the same moment, so minutes of work arrive at once.
- Trunks are copied however shallow their paths are, and the highest level still stores common kinds twice. A profile of `islands` is flat, with a third of it in zstd.
- A job above the lowest level is still one node's, though several run side by side.

## Wrong guesses

- That the CPU was the limit at 1.5M nodes/s. I then took it for waiting, in every run above. [That was wrong too](one-claim.md#wrong-guesses), for `shuffle`.
- That the levels above took 1 µs a node in `scatter`. My script had cut the exponent off 1.06e-05.
