# The main job through Python

## The problem
With 0.7.0, Python's first call for a path took 9 to 37 times the socket's time. A burst of 200 through Python led the better of ClickHouse and LMDB by only 1.9 to 3.6 times.
The targets were 5 times for faults and 4 for all events.

All figures here are from the [peers' tree](peers.md): 20M nodes, and 200 leaves that are about 400,000 deep. "Keyed" gives every node a random key of 32 hex digits.
The machine is a virtual one with 32 AMD EPYC cores, and other work kept its load at 20 to 55, once at 150. So wall times are good to about a third, and CPU times are the better guide.

## The roofline
A reply of 1.7 to 19 MB becomes a table of 8 to 55 MB. Decompressing it takes 9 to 53 ms of one core, while the socket takes 2 to 13 ms. So no decoder on one core can be as fast as the socket.
That leaves two ways: more cores for one reply, and not decoding the trunk again.

## Which decoder
Medians of seven new processes, from `rivals/python-native/compare.py`, on a server that did not yet share its columns. Cells are the first call / a later one in ms, with the later one's CPU ms in brackets. No cache is on.

| | faults | all events | keyed faults | keyed, all |
|---|---|---|---|---|
| the bare socket | 2 / 2 (1) | 12 / 8 (2) | 11 / 8 (3) | 11 / 13 (4) |
| 0.7.0: the compact form for faults, expanded by Arrow's kernels | 65 / 24 (23) | 76 / 52 (51) | 238 / 60 (58) | 111 / 80 (79) |
| standard Arrow, pyarrow's reader on one thread | 18 / 14 (14) | 68 / 54 (53) | 97 / 34 (31) | 117 / 77 (73) |
| the same with Arrow's own thread pool | 115 / 70 (58) | 153 / 101 (161) | 249 / 127 (166) | 232 / 146 (197) |
| native, on the Rust client's decoder | 29 / 26 (24) | 111 / 79 (75) | 84 / 45 (38) | 166 / 126 (125) |
| the same with the compact form | 23 / 19 (19) | 121 / 97 (91) | 218 / 49 (45) | 197 / 111 (101) |
| native, arrow-rs on five threads | 15 / 10 (20) | 36 / 21 (48) | 91 / 26 (37) | 70 / 40 (76) |
| **standard Arrow, cut into parts that pyarrow decodes on five threads** | **13 / 9 (16)** | **23 / 18 (57)** | **70 / 28 (40)** | **34 / 29 (68)** |

The native modules were given the whole body, so they do not overlap the transfer as the last row does. That could gain them the socket's few milliseconds, and no more.

- **A native module gains nothing.** The work is Zstandard and page faults, whoever calls it. The Rust client's decoder is slower, since it makes rows and then columns again.
  Either would also need a compiler to install from git, so I did not go on to package one.
- **The compact form loses in Python.** It is a third of the bytes for rare kinds without keys (0.55 against 1.65 MB), and nearly the same with keys (7.8 against 8.9). Expanding it costs more than it saves on any link
  above about 1 Gbit/s. Dropping it removes a second implementation. On a slower link the first path of a trunk now takes longer.
- **Arrow's pool is the worst option.** It makes a task of each buffer, and one buffer is most of a batch.
- A thread for each part cost a fifth more CPU for faults than four threads that take parts from a queue. Eight threads were no faster than four.
- Reading the socket into Python's `bytes` and joining those cost 7,700 page faults for the keyed path. The socket now fills Arrow's buffers.
- A first call sometimes takes 200 ms more, all of it in the kernel. I take that for memory which the virtual machine has never touched. It is the noise in the column for keyed faults.

## Fetching only the rest
0.7.0 kept decoded record batches and compared each reply's bytes with them. So it still moved and compared 11 MB for a path of which 2% or less was new.
Now the client names the leaves whose paths it holds, and the reply starts at the deepest shared node. The median rest on this tree is 160 nodes.

| option | why |
|---|---|
| ask `common-ancestor`, then `from_depth` | No change on the server, but a second request for each candidate. The Rust client's `HeldPath` does this, since it holds one path |
| ask for the last N nodes, and look the first of them up | Not built. Every miss costs another whole query |
| a query parameter | Older nodes refuse unknown parameters, so a client could not be upgraded first |
| **a header, which an older node ignores** | Chosen. The reply repeats the shared node, so the client checks the joint itself |

Four things had to be added:

| problem | change | gain |
|---|---|---|
| 200 threads that hold nothing all fetch the trunk | Only the first query of a tree and filter does, and the others wait up to 2 s for it | One trunk for each process in place of one for each thread. It costs unrelated paths one wait, once |
| The client stayed on its first, shallow path, since no rest was large enough to keep | A rest of 32 KiB is enough to replace the path that it extends | The median rest fell from 4,800 nodes to 160, and CPU from 3.6 to 1.6 ms a query |
| For unrelated lineages the server looks for ancestors that are not there, before it starts on the path | After two unrelated paths in a row nothing is offered. The client still sees by itself when paths are related again | Before: a median of 134 to 186 ms on `islands`, against 97 to 110 with nothing offered. After: 88 to 113 against 78 to 94 |
| Once the server sent some buffers uncompressed, each kept its whole part of the reply alive, and the cache passed its size | Those parts are counted. The default rose from 128 to 256 MiB, which by my estimate three filters of a keyed path need | A test caught it |

## Python's lock
With the trunk held, one process is bound by handing its lock over, which happens at every call into Arrow. Medians of five bursts for faults, as CPU ms a query with 12 / 200 threads:

| step | CPU ms |
|---|---|
| the rest only | 4.5 / 9.6 |
| no cast: the reply's schema message is swapped for the client's | 3.9 / 9.0 |
| no second look for a kind that was seen before | 3.1 / 8.2 |
| no check of the depths, as a bound. The check is now three calls in place of five | 2.9 / 5.7 |
| not kept: no probe of an idle connection; one read for a small reply | 2.7 / 6.1; 2.6 / 6.1 |

Arrow's system allocator and turning huge pages off changed nothing that the noise would show.

## The burst
The peers' scripts ran unchanged but for their unrelated trials, and ClickHouse only for faults, since LMDB is the better one for all events. Everything, Rootline's servers included, was pinned to **four** cores that other work also used.
Each Rootline burst starts with new clients that hold nothing, on warm servers. Every answer matched the generator's CRC. The first round had the server before it shared its columns. The cache was 128 MiB.

| p99 of three rounds, s | faults | all events |
|---|---|---|
| ClickHouse | 23.1, 17.4, 19.6 | |
| LMDB | 34.1, 21.0, 17.2 | 38.7, 23.1, 19.8 |
| the better peer if it had had the four cores to itself, from its least CPU time | 10.2 | 16.9 |
| 0.7.0's client, 4 processes of 50 threads; 1 of 4 (one round) | 1.89; 1.53 | 3.82; 2.28 |
| **4 processes of 50 threads** | 0.47, 0.47, 0.36 | 1.07, 0.76, 1.09 |
| **1 process of 4 threads** | 0.70, 0.64, 0.69 | 0.84, 0.84, 0.86 |
| **1 process of 200 threads** | 0.85, 1.15, 1.24 | 1.56, 1.71, 1.25 |
| with `cache_bytes=0`, 4 of 50; 1 of 4 (one round) | 1.12; 1.54 | 12.3; 6.26 |
| keyed, 4 of 50; 1 of 4 (one round) | 0.51; 1.05 | 0.73; 0.74 |
| keyed with 0.7.0's client | 6.73; 2.50 | 3.08; 2.52 |

Against the peers' CPU time, the worst burst leads by 8 times for faults and 10 for all events, so both targets are met on four cores. Three things limit that claim:

- **Four cores favour us.** 0.7.0's client also passes here. The peers gain from every core, and one Python process does not. Against their published best on twelve quiet cores, 3.0 and 5.0 s, the four processes lead by
  6.4 to 8.4 and 4.6 to 6.6 times. One process of four threads leads by **4.3** to **4.7** and 5.8 to 6.0, and one of 200 threads by only **2.4** to **3.5** and **2.9** to 4.0. I could not run on twelve quiet cores.
- **Most of the gain is the shared trunk.** These leaves share 98% of their path, as the brief's do. Without the cache, all events lead by only 1.4 to 2.7 times.
- Two hundred threads wake together after the first path, and all continue from that one. I expect a second stage to help, and did not try it.

## Under load
`rootline bench --python` with `--nodes 8M --depth 200k --rate 20000 --queriers 8 --python-processes 2`, for 12 s on four shared cores, with keys and the default mix of filters. Median / p99 in ms:

| | 0.7.0's client | now |
|---|---|---|
| `search`, one trunk | 40 / 187 | 22 / 204 |
| `islands`, unrelated lineages, two runs | 224 / 657; 209 / 635 | 88 / 362; 113 / 359 |

Before the server shared its columns and the client stopped its useless offers, `scatter` was worse than with 0.7.0's client: a p99 of 0.97 to 1.07 s against 0.74 to 0.78. I did not run it again.
A reader that changed one key in its held trunk failed the benchmark's check, as it should.

## What is left
The first call is not as fast as the socket. With cores to spare it takes 2 to 6 times as long, where 0.7.0 took 6 to 32 times in the same runs. With the machine at a load of 50, a later run gave 49 ms for faults and 83 for all events,
the same as 0.7.0's 50 and 88, since the threads found no free core. Only a cheaper codec would change that, at the price of more bytes.

## A burst from one process, again
On twelve quiet cores one process led LMDB by only 3.9 times: 0.90 s for 200 paths. That is about 200 times what a query cost it in CPU with twelve threads, so its lock is the likely limit.
The following ran on twelve cores at a load average of 100, where wall times said nothing. Cells are the client's CPU seconds for one burst of faults.

| | 12 threads | 200 threads |
|---|---|---|
| before | 0.8 | 1.8 |
| **only the rest is made read-only and weighed, and a short reply is decoded whole** | 0.6 | 1.3 |
| and threads take turns at short replies ([the patch](rivals/python-turns.patch)) | 0.5 | 0.9 |

In a loop, making the whole path read-only took 273 µs against 25 for its rest, weighing it 174 µs, and cutting a short reply into parts 78 µs.

Turns spare the hand-overs of Python's lock: a trial had 15 context switches a query in place of 183. They were left out because a repeated burst gained only a tenth in wall time with 12 threads and nothing with 200, and they need a guard against a program's own busy threads.

At a load average of 25 to 45, one round of the comparison then gave these p99s on warm nodes, with every answer checked. Other work slowed LMDB too, so the lead is taken against its earlier times on quiet cores. ClickHouse was not run.

| | faults, s | lead | all events, s | lead |
|---|---|---|---|---|
| LMDB in this round; on quiet cores | 5.93; 3.56 | | 6.83; 3.67 | |
| one process with 12 threads | 0.54 | 6.6 | 0.63 | 5.8 |
| one process with 200 threads | 0.73 | **4.9** | 1.53 | **2.4** |

So twelve threads, which is how the peers are driven, meet both targets, and 200 threads miss them. Not all of that is this change: in repeated bursts of faults, the old client took 0.61 and 1.19 s where the new one took 0.54 and 0.55.

My first profile showed the server as the limit, with 11 ms a query, 60% of it in the search for the common ancestor. That was an outdated build. The search now decodes a span's ids a few times and not at each of its steps,
which on the real code gained only a tenth: 2.9 to 2.6 ms.

Without the cache, a read buffer of 64 KiB and parts of 4 MiB on one thread changed nothing that the noise would show. `import rootline` takes 0.3 s longer where pandas is installed, to keep its numbers exact.

## Three quiet rounds for 0.8.0

At a5a76a4b, on twelve cores of an idle 32-core machine, with the peers and Rootline in turns and every answer checked. Cells are the p99 in seconds. The rows without the cache ran only in the first round.

| | faults | all events |
|---|---|---|
| ClickHouse, 12 connections; 200 | 3.27, 3.43, 3.13; 4.67, 4.73, 4.76 | 18.6, 18.6, 15.3 |
| LMDB, 12 connections; 200 | 3.53, 3.51, 3.49; 4.26, 4.18, 4.15 | 4.29, 4.01, 3.93 |
| 12 processes | 0.19, 0.20, 0.25 | 0.31, 0.41, 0.47 |
| one process with 12 threads | 0.61, 0.75, 0.79 | 0.73, 0.79, 0.92 |
| one process with 200 threads | 0.63, 0.67, 0.81 | 0.84, 0.92, 0.98 |
| the same three without the cache | 0.57; 1.15; 1.34 | 1.92; 5.09; 4.27 |

Twelve processes meet both targets in every round, and one process meets that for all events. For faults one process leads by 3.9 to 5.4 times, around the target of 5. It gets through a query every 3 to 4 ms,
which is the CPU time that one cost it above, so the interpreter's lock is its limit while the peers use twelve cores. The miss of 200 threads by 2.4 times did not come back on quiet cores.
