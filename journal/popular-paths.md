# Popular paths, and why 0.10.0 answered fewer

## The problem

In `search`, 0.10.0 answered about a tenth fewer queries a second than 0.9.0, and nobody had traced that.

Unless they say otherwise, figures are from a quarter of the main job on 8 cores of a virtual machine whose other cores were compiling. One benchmark drove each program, and checked every answer. The builds have no link-time optimisation.

    journal/compare-reads rootline 5381 search,--program,PROGRAM,--nodes,5M,--writers,1000,--rate,375k,--queriers,50,--query,1,--ingest,1,--compact,1,--memory,8GiB,--seconds,12

| a query node's CPU, by `perf` | 0.9.0 | f34497fd | with segments |
|---|---|---|---|
| ms a query | 5.1 | 5.3, 5.5 | 4.1, 4.1 |
| the kernel's writes to clients, ms | 2.4 | 2.2 | 2.1 |
| finding and proving the path | 0.38 | 0.57 | 0.26 |
| putting parts together and handing them over | 0.81 | 1.05 | 0.44 |
| decoding and encoding the path's end | 0.56 | 0.68 | 0.65 |
| writes for a query, with those to the store and to owners | 59 | 73 | 31 |

**No single thing was slower.** The levels that are sorted by cell cut a path into more pieces than spans did. Each piece is climbed to, held, looked up, given a header and a permit, and written by itself, and the client pays for each write again.
Every query did that for the whole trunk, although nearly all of them have the same one.

## The roofline

`read-path/sockets.c` needs 0.24 ms to send a MB on these cores, and 0.15 to receive it. A reply of 9.2 MB therefore costs the node 2.2 ms, of which the copy is a third and the kernel's zeroing of its new pages another. The writes are now at that limit, and the whole query is within twice of it.

## The change

Compact replies without keys were already cached in **segments**, as they are sent. Now the popular part of any reply in Arrow is too.

- A segment names the node above it. So one high node leads to the whole reply down to it, and the resolver stops at the first such node that it hears of. That is only a hint. The plan takes the segments from the parent of the first proven piece.
- A segment is a second copy, and each filter has its own ids and keys. So one is made only where 8 of at most 256 recent paths had to put the same stretch together. Paths that share little, as in `chains`, are never copied.
- A step holds only a segment's name, and its bytes are counted like those of any other part. If it has been evicted by then, its depths are resolved again.

| | queries a second | p50 / p99, ms |
|---|---|---|
| 0.9.0 | 505 | 86 / 240 |
| f34497fd | 421, 482 | 106 / 307, 94 / 306 |
| with segments | 654, 682 | 69 / 249, 66 / 199 |

## Options that lost

| | result |
|---|---|
| Finding segments by the leaf's tower, as compact replies do | Not built. Seven of eight entries are thin, and their tower takes a round more. The spine's row names the high nodes anyway |
| Segments that only refer to the cached columns | Not built. They need no copy, but keep three chunks for each part, and must look up each of them |
| Sending segments without a copy | In the test program with four pairs, `sendfile` took 0.20 ms a MB and `vmsplice` 0.17 to 0.19, against 0.24. The receiver took a little more. That is 0.3 to 0.6 ms a query, and would need memory that is never reused while the kernel refers to it |
| Leaving 50% or 85% of each cache to new values, in place of 10% | Lean paths after 90 s, side by side on two cores each, with 1 GiB: 8.1 and 7.3 reads a path against 8.5, at 70 and 83 paths a second against 72. Single runs, and within their noise |
| Huge pages on query nodes | In the same runs: 87 paths a second and 6.3 reads, with 0.7 GB against 0.6. That may be a gain, but it costs memory and was not repeated |

## The path's end

A path that forks from the middle of a copy decoded all of that copy, and encoded its first nodes for itself. That was 12% of a query node in `search`, and 29% in `comb`, where 0.9.0 was still ahead.
Such a copy is now kept decoded, in a twentieth of the memory for parts. The path's share is cut at multiples of 4,096 and of 512, so at most 1,023 nodes are encoded for it alone.

A shared page was also put together whole, with its keys, for the 15 or so nodes that a path has in it. Now only those are, and most pages are decompressed without a change of thread. By the profile below that is up to a tenth of a lean path. **It was not timed alone.** These short runs read few pages.

Cells are queries a second, CPU ms and the p99 in ms. Each is one run of 8 s. The host's noise moves them by a fifth, so only `comb` shows a clear gain.

| | 0.9.0 | segments | and these two |
|---|---|---|---|
| `comb` | 698, 4.4, 151 | 551, 5.1, 307 | 833, 3.6, 170 |
| `search` | 704, 4.1, 266 | 577, 4.5, 251 | 634, 4.1, 191 |
| `late`, with 0.9.0 at another time | 424, 6.9, 384 | 564, 4.6, 260 | 664, 4.1, 211 |
| `chains` | 287, 10, 456 | 284, 8.3, 336 | |
| `hops` | 371, 8.9, 306 | 437, 5.7, 282 | |
| `hubs` | 534, 5.1, 256 and 631, 4.6, 255 | 455, 5.5, 204 | 610, 4.4, 197 |

Two more runs of `hubs` had p99s of 1.6 s with segments, and 8.5 s with all changes. In the second the machine had no idle core and the query node got a fifth of one, so I take them for spoiled by other work. The run in the table repeated it.

In `search`, the compact format went from 574 to 719 queries a second against f34497fd, and JSON from 146 to 156, in one run of 6 s each. JSON has no segments. Compressed replies, the Python client and short paths were not timed.

## The main job on 32 cores

This is `search` for 45 s with seed 7211, in the order of the runs. The new build has all three changes, the hot share of 50% that was then dropped, and other work on proofs and the levels' jobs.

| | stolen, s | queries a second | p50 / p99, ms | CPU ms | reads | cold p99 |
|---|---|---|---|---|---|---|
| f34497fd | 1 | 671 | 286 / 531 | 11 | 5.7 | 514 |
| new | 1 | 809 | 238 / 412 | 11 | 4.9 | 552 |
| f34497fd | 6 | 693 | 279 / 482 | 12 | 5.2 | 596 |
| new | 59 | 680 | 277 / 618 | 10 | 5.1 | 850 |
| f34497fd | 26 | 592 | 327 / 582 | 13 | 5.5 | 518 |
| new | 66 | 684 | 281 / 521 | 9.7 | 5.7 | 549 |

**The targets of 0.3 s and 7 ms are missed.** Only the first pair was quiet. The median rates lie within each other's range, and the CPU fell by about a sixth.

## What stands in the way

**A path's cost doubles in the first minute of appends, and short runs hide that.** On 8 cores with 2 GiB, the rate fell from 900 to 470 a second in 45 s. Within each second the p99 was 1.4 to 2.2 times the median, and alike for all classes and filters. So the order of sending holds, and the p99 is that of the slowest seconds.

What grows is the part below the trunk, which few paths share. These are lean paths (`--phases rare --matching-keys`) after 100 s of appends, with segments alone:

| the node's memory | paths a second | CPU ms | reads | p99, ms |
|---|---|---|---|---|
| 1.5 GiB | 426 | 5.9 | 5.5 | 457 |
| 12 GiB, of which it used 5.2 GB | 2,122 | 1.3 | 0.5 | 128 |

The CPU is the node's cores divided by the rate. So **the caches are too small for the newest cells' pages, routes and heads,** and no share for new values mends that. They would have to be kept in a smaller form, or only the parts that paths use.
With 1.5 GiB, requests to the store took 27% of the CPU, or 0.3 ms each. Decoding pages took 17%, and climbs 7%. The allocator had 14%, spread over all of those.

Whether the fixes of memory since 0.10.0 cost anything was not settled, since the one run of 0.10.0 shared its cores with a build. They make the caches smaller, which by the table above can only add reads.

## Outlines get no segments

An outline asks in Arrow, so it got the cached segments too. It would have decoded each whole, with no reservation, and repetitive events grow a hundredfold then. A model found that by reading. Folds now take no segments. No test shows it.
