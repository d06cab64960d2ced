# One scheme for the store's traffic

## The problem

On separate 4-core machines, 0.3.0 held only 3 of 9 shapes at the user's rate. Its answer to a slow transfer was another one: a 16 MiB upload was
copied after half a second and again every two, the losers ran on, and after 8.5 s the request failed and its whole job began again. The levels, which
nobody waits for, shared the link evenly with the log's merge, which appends do wait for. Nine lanes had five constructors between them, and none of them
counted bytes.

## What it is now

`store/traffic` has one table of seven classes, and each request goes through the same four steps: a place, room on the link, retries, and perhaps a copy.
A task-local **stage** says which job a request is for. That one value picks the class, the pool of threads, and the label under which bytes, requests
and CPU time are counted. Before, the lane followed from which method of `Store` was called, so a level's read of an index looked like a query's.

## Options for the link

| option | why not |
|---|---|
| Patience alone: no copies for 20 s, and 16 times the deadline | It cured two shapes in the trial, but leaves the levels their even share. `rerun` stayed at 0.87M nodes/s |
| A width of the measured rate times half a second, as BBR has it | The rate is unknown whenever the node has little to send, so every burst would start narrow. That needs BBR's whole machinery for such samples |
| Judging a transfer by its own progress | `object_store` shows none for an upload, and the socket's buffer would hide it anyway |
| A fixed share for each class | Wastes the link when a class is idle, and needs the link's speed as a setting |
| **A width that falls by a transfer's bytes when it has queued, and rises by a quarter of them when not** | Chosen. It needs no rate. A class counts only itself and those before it, which gives strict priority with three lines |

A slow *store* looks like a full link, and would narrow the width to one transfer. So merges of the log always get 24 MiB, and only what comes after them
suffers.

## Each part's gain

The parts landed together, and were **not measured apart**. Only patience alone was tried, on 0.3.0, as the table says. All of them, with [the cheaper write path](write-path.md):

| | 0.3.0 | now |
|---|---|---|
| own chains on 4-core machines | a batch failed for 120 s | 1.50M nodes/s with no retry |
| jobs thrown away in a run that fell behind | 40 to 150 | 0 in each of the twelve runs with metrics |
| bytes sent twice by compact nodes | up to half | 1% where they kept up, 4 to 15% where not, and 20% after they had been frozen |
| the same by ingest nodes | | 2 to 8%, and 10 to 20% in `old-forks` |

The last two rows count reads' copies too, against bytes written, so they are upper bounds. They miss the target of 3%: a commit may be copied after a short wait, which is what keeps
acknowledgements quick.

## Wrong guesses

- Niceness 19 for the levels looked right, since they come last. Beside other programs on one machine `rerun` then built a sixth of its
  spans, probably because they starved. The four pools are now 4, 6, 8 and 11, and the query nodes' 8 lies among them.
- A job's requests were first to be retried for ever. A read of an index is shared with any query that wants the same one, and that query would have
  waited for ever too. So they have 16 deadlines.

## A 404 is not an absence

`object_store` turns every 404 into `NotFound`, also `NoSuchBucket` and a gateway's own page. Listing the codes that do *not* mean absence would leave the next
one open. Now only `NoSuchKey` and `BlobNotFound` do, and every other 404 is a failure that is retried.

The same library renews a role's credentials five minutes early, and fails every request while their source is down. `Renewing` keeps the last ones, and lets
only one request at a time wait for the source.

## More copies for queries

Cold bursts in `scatter` were 14% slower than with 0.3.0. Counts showed fewer reads and rounds than there, not more. A burst is eight rounds that each wait for their slowest read, and then 25 ms of CPU for
each query, of which a fifth is the kernel clearing new huge pages. So a query node now copies the slowest quarter of its reads, from 40 ms on until it has timed the store, and a span's rows are filtered in place.

Timed together, on 32 idle cores beside 1.5M nodes/s, three alternating runs with three bursts each:

| | before | after |
|---|---|---|
| warm p99, ms | 102, 115, 98 | 95, 92, 94 |
| cold p99, median and range | 547 (464–600) | 517 (433–628) |
| a node's reads in a burst | 3,070 | 3,300 |
| its CPU, s | 2.75 | 2.55 |

The cold gain is within the noise. An ingest node keeps the tenth, since its reads of parents are short of CPU.
