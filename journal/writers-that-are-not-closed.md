# Writers that are not closed, and handing nodes over

## The problem

A forked Python worker appended 300 nodes, saved none and exited with 0. The writer relied on `atexit`, and `multiprocessing` ends a forked child with
`os._exit`. Looking for the kind found more: an exception in an `atexit` hook is printed but leaves the status 0; leaving a `Pool`'s block sends
SIGTERM, and nobody reads the status; a dropped Rust writer reported nothing.

The rule chosen: **when a process ends by itself, every node is saved, or a call has raised the failure, or the status is 1.**

## Python

| option | outcome |
|---|---|
| threads that are not daemons | `multiprocessing` joins them, but `os._exit` does not, and a thread cannot set the status |
| `multiprocessing.util.Finalize` | not public, and misses a bare fork |
| a watching process | sees every death, but has neither the nodes nor the status |
| refuse to append outside `with` | breaks documented programs, and `os._exit` inside the block still loses nodes |
| **wrap `os._exit` and `os.exec*`; handle SIGTERM in workers** | invasive, but the only one that both saves and sets the status |

- The wrappers go in on import. With the first writer would be politer, but `os._exit(work())` looks the function up before the work.
- SIGTERM is handled only in `multiprocessing`'s children, and only while a writer is open. A Python handler delays death until the main thread leaves
  C code, and elsewhere the signal's own status is loud enough.
- Another exit hook may append after ours has run, so from then on each append waits until it is durable.
- The sender threads used to hold the writer, which was therefore never collected and leaked eight threads. They now hold only its outbox.

An append with its share of the sending took 2.5 to 3.2 µs of CPU before, and 2.8 to 3.6 µs with the extra call and the table of recent keys
(three alternating runs of 500,000, with and without keys; busy 32-core AMD EPYC).

Under faults, eight forked workers at a time appended through each other's handed-over nodes and never closed their writers, while nodes were killed
and frozen and the store went away (two runs of 50 s, 12.6M nodes). Sealing each stream afterwards showed that all 134 workers with status 0 had every node
saved, and that no future had lied. The 15 with status 1 each printed their loss, and all had `retry_for=1`.

## Rust

`Drop` cannot wait on an async runtime, and a panic there would break the documented "a dropped writer sends what it holds", as well as any cancelled task.
So writers with unsaved nodes are counted, and a C `atexit` hook fails the process if any is left. It cannot see the status, so it replaces others with 1 too.

## Handing over

`wait_durable` stops a worker for a commit, about 55 ms on the stand-in's S3 profile. Hand-overs a second, with 4 workers, 2,000 lineages and 20 nodes
each time, on the same machine:

| | Python | Rust, barely optimized |
|---|---|---|
| `wait_durable` | 70 to 74 | 72 to 78 |
| `durable`, with a callback or a spawned future | 8,600 to 10,000 | 19,300 to 19,500 |
| a queue by hand, with a thread that polls `durable_until` every 2 ms | 11,900 to 12,700 | |

The queue by hand stays about 1.4 times ahead when the workers do nothing else. A standard `Future`, with its own lock, probably accounts for it; that
was not profiled. It was kept because it carries errors, and because `asyncio` and `concurrent.futures` take it as it is.

Asking for a future does not send its batch, or every hand-over would cut one. Callbacks have their own thread: on a sender, one that appends could wait
for the window that only its own thread can free.

## A proxy's 413

Both writers halve the refused batch and stay below half of its size from then on. Through nginx with its default of 1 MB, two writers with batches of
2 MiB and 30 MiB sent 40 MB each, and met 13 refusals in Rust and 12 in Python.
