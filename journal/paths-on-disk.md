# A cache of paths on disk

## The problem

The command line and every new process fetched a path's whole trunk, and each filter fetched the keys again. Keys are two thirds of the main job's bytes. The server already [confirms a held path](confirmed-paths.md), so only the clients had to change.

## Options

The losers fell to reasoning, and were not built.

| question | chosen | not chosen |
|---|---|---|
| what a file holds | the whole path, encoded again as one Arrow stream | the reply's own bytes. That spares encoding, but the clients ask for different formats, a path that is cut and extended collects dead rows, and keys of another filter need encoding anyway |
| | | uncompressed and mapped. It is three times as large, and a file that is cut under a mapping kills the process |
| how processes agree | a file never changes, and its name has all that an offer needs | an index or SQLite, which is one more thing to be damaged or locked |
| the checksum | CRC-32 over the content and the name. Python has it built in, and a renewed tag is a rename | XXH3, for which Python needs a package |
| what names the cluster | the client's URLs | nothing. A server sees the tags that are offered, and could have its own path kept under one of another cluster's |
| keys for another filter | offer that filter's path too. If the server picks it, fetch only the events above | keep keys and events apart, and always send two requests. That doubles every query |

The second request must come with the same tag as the first, or a restore between them would mix two histories.

Offering other filters' paths has a trap: one that is ten nodes deeper would win, and all events would be fetched again. So a path inherits the **family** of the one that it continues, and another filter is offered only for a family that this one lacks.

Python has no compiled part, so the logic exists twice. One suite runs against both clients, and has each read the other's files.

## What failed

The first version was right and fast when warm, and fell over when 200 new clients met an empty folder. Its p99 was 13 to 14 s over the first 11 s, and about 3 GB crossed the link. A reading of the code gave three causes, which were mended together:

- The lock for a sort's first path had its name before it was locked, so the others could find it free.
- A path that one process replaced was gone when another's reply continued it. That one fetched everything, and wrote again. Offered files are now held open.
- Every process wrote its own copy. Now one at a time does.

On a busy machine the same start then moved 0.8 GB.

## Results

Only the first version ran on a quiet machine. There 200 new clients on 1 Gbit/s had a median of 0.10, 0.11 and 0.23 s, with the p99 above. **The mended one has not been timed on a quiet machine.** These runs are of a test build, on a machine with 32 cores and the load that is given.

| | nothing held | held on disk | load |
|---|---|---|---|
| 200 new clients, 1 Gbit/s: MB a query, with the first fetches | 8.5 | 0.22 | 170 |
| their median and p99, s | 13.5, 15 to 22 | 2.1, 4.5 | 170 |
| the command line, logs, 100 Mbit/s and 30 ms, s | 0.58 to 0.64 | 0.15, 0.15, 0.15 | about 70 |
| the same, nine more paths | 0.65 to 0.89 | 0.18 to 0.29 | 110 to 140 |

A new client still decodes the whole path, which takes about 50 ms of CPU. So 200 at once need 0.3 s of 32 cores, however few bytes they fetch.

The first path costs more than before. In Python, encoding 41 MB took 200 ms on one thread, where the fetch on loopback took 40. Five threads take 50 to 130 ms. ZSTD's level -1 was a third quicker, and made 25 MB of 14. The process's other threads no longer wait for the write. A related path in memory takes 0.9 ms of CPU, against 0.8 before.

## Plain files, and waiting while a path arrives

**The herd came back under load.** Waiters gave up after 2 s. At a load of about 100 the first path took longer, and 200 clients fetched it too: 4.0, 4.0 and 8.2 MB a query in three runs, and a p99 of 20 to 26 s. A slow link does the same.
The process that fetches now touches its lock file as the path arrives, and the others wait while that moves, for up to 15 s. Tests of both clients cover that. The 200 clients have not been run with it.

**Files are no longer compressed.** Each batch is read, summed and decoded in one go, and Python uses the bytes in place. Nothing is mapped. These are medians of 21 alternating runs of `rootline path` with its path held, on loopback, with a load of about 120. They include printing.

| | ms | user CPU, ms | kernel, ms | peak MB |
|---|---|---|---|---|
| logs, ZSTD | 105 | 68 | 22 | 132 |
| logs, plain | 81 | 32 | 35 | 108 |
| every node with its key, ZSTD | 129 | 103 | 29 | 121 |
| the same, plain | 121 | 80 | 40 | 103 |

So it saves a quarter and a tenth of the CPU, which is less than I expected, since the kernel copies three times the bytes. The two files take 43 MB, against 15. An earlier set of seven runs each, not alternated, had the plain files worse: 280 and 193 ms of CPU, against 100 and 162.
Python's side was not timed.

A new client needs two round trips, one to connect and one for the path. At 30 ms that is 60 ms, and with 81 ms on loopback it comes to 0.14 s. Three paths took 0.18, 0.20 and 0.27 s, at a load of about 100.
For 200 clients on 32 cores, a p99 of 0.3 s leaves each under 48 ms of CPU, with the check of its answer. `time-new-clients` runs both.

## What is left

- Neither target has been timed on a quiet machine since.
- A query with `from_depth`, `to_depth` or `last` uses no held path.
- One Python process was not timed against ClickHouse and LMDB again. The cache does nothing for its unrelated paths, where it trails.
