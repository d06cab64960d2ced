# The CPU that every batch pays

## The problem

4,000 writers send 16,000 batches a second, of 94 nodes each. Three 4-core ingest machines were bound by their CPU, and with no compact node they
could not also merge. The aim was 2 to 3 cores for `search`, 4 with keys, and a merge of the log at 0.3 to 0.4 µs a node.

Unless it says otherwise, a figure is from one ingest node on four cores, with a third of that load on three partitions, for 35 s. The machine was shared, and the same
build varied by a third from one minute to the next. So two builds always ran side by side, and only their ratio counts. Profiles are by `perf` with frame pointers.

## Where it went

| µs a batch, `search` | |
|---|---|
| ZSTD, in the slot and again in the merge | 81 |
| waking threads and parking them, partly for the door's tickets | 45 |
| decoding Arrow, 18 of it to make arrays | 40 |
| hyper, axum and the request's record | 45 |
| socket calls | 28 |
| digests | 19 |
| parents | 19 |
| all | 340 |

The owner made under half of the merges in that run. The floor is about 90: 23 for ZSTD with warm caches, 28 for the sockets, and 40 to parse, link, hash and copy once.
Most of the distance to it is cache misses. A batch is the only work that its thread has been woken for, and ZSTD then takes more than twice as long as in a loop.

## Codecs

By themselves, on the benchmark's events, for each node:

| | 94 nodes: bytes, ns to compress, ns back | 752 nodes |
|---|---|---|
| none | 82 | 82 |
| ZSTD 1 | 27.3, 245, 111 | 24.3, 172, 72 |
| ZSTD −1 | 39.6, 171, 68 | 36.5, 157, 57 |
| LZ4 | 46.4, 161, 28 | 42.3, 240, 40 |

A cheap codec in slots would save 8 µs a batch for 12 to 19 more bytes a node, and the link costs CPU too. Longer matches and smaller tables gained nothing.
Another CRC-32C would save 2 ns a node. Payloads were already unsigned. What the table does show is that the second compression buys 3 bytes for 280 ns.

## What changed

| change | before | after |
|---|---|---|
| A join keeps its blocks' compressed events and keys as **parts**. Rows are merged 1,024 of each input at a time, and not through a heap | merge with keys: 1.33 µs a node, 55 bytes | 0.45 µs, 58 bytes |
| With that, keys and kinds are no longer checked for being text at each use, and a digest visits only the nodes that it takes | the node, with keys and all merges: 440 µs a batch | 322 |
| Appends in our clients' layout are read straight from their buffers | 39 µs | 15 |
| A slot's blocks are compressed 512 KiB at a time on a compute thread | 105 µs to encode | 86 |
| The door's tickets travel once they are an eighth of all, and not nearly each by itself | 4.7 µs on the I/O threads | 1.0 |
| A waiting append wakes for a new roster, and not every 100 ms | not measured by itself | |
| The last four together | 417 µs a batch | 356 |

The three single figures are from the profiles of two runs, scaled by a function that had not changed.

- **Parts.** Not joining at all would be cheaper still, but a path would read eight times the heads. Parts keep one head and one read. A reader of a few nodes now
  decompresses only their parts, and a reader of all pays 39 ns a node more. Blocks of under 4 KiB are still compressed anew, since there it gains much more.
- **The digest of a joined block** is its parts' digests, if they agree on which kinds are rare. Otherwise the events are decompressed to make it, so a burst of faults in one batch
  costs a query no more than it did.
- **A joined block's sum** is its parts' sum, so the merge's balance no longer checks its nodes afresh. The bytes are copied under their checksums, and `verify` still adds them up.
- **The direct reader** is a second way to read Arrow, which is a cost. It declines whatever is unusual or malformed, shares the loop over rows with the general one, and is tested against it
  with every byte of a batch changed.
