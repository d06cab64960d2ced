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
