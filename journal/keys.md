# Keys apart

## The problem

Real users give every node a key. A run held each key in its block's digest, again in its body, and as an index row. The digest is part of the head, so
every query read them all: a profile of 0.3.0 found a rare-kind reply of 6.5 MB where an unkeyed one had 0.13, and 7.7 MB read for 1.0. Sending only the
matching nodes' keys cured the reply, and not the reads.

## Where the frames lie

These layouts were weighed by counting requests and gaps. Only the chosen ones were built.

| blocks | for | against |
|---|---|---|
| each head followed by its keys | one request for both | heads are mostly read in bulk: twice by the levels, by every count, and as a slot's start. All would pass over 16 bytes a node to get 4 |
| a third section | clean | a query for all events, and the levels' pass over bodies, take two requests |
| **within the body, before the events** | one request for keys, events or both. The body is still one frame, so merges, backups and the levels' pass needed no change | keys with a head are a second request, though in the same round |

| spans | for | against |
|---|---|---|
| each head followed by its keys | one request | without keys, neighbouring heads cannot share a request, and a row may list a thousand |
| all heads of a file, then all its keys | simple | twice the requests for the default query |
| **shelves**: one cell's heads, then their keys | one request either way | a request without keys ends with the shelf |

A kind of 1 in 100 occurs in every span, so "read keys only where something matches" would have read them all. A span therefore repeats the keys of the
digest's nodes in a small frame between the heads and the keys. In the benchmark about 1% of nodes have one.

The longest spans are Arrow messages, sent as they are stored. Keys in that message would be a second copy, and would be read by `keys=none`. Packed keys would have
to be spelled out and compressed for each reply. So there the keys are a second message, and a reply gets a new header and the two messages' buffers, still compressed.
That costs about 19 bytes a key and not 16, in those spans only.

Keys of up to 256 bytes in all, or a byte a node, stay in the payloads. Such a block is byte for byte what format 3 wrote, so the code that reads old blocks is in daily use.
Hex is packed only if a whole frame is hex: 16.05 bytes a key in a block of 1,024, and under 16.5 in one of 94.

## Counts

`bench --keys` in the shape `search`, with one node of each role on a busy machine. "Before" has the same levels and merges. Trust the counts, not the times.

| a path 374,000 deep on a new node; means of 8 | reply, MB | read, MB | reads | rounds |
|---|---|---|---|---|
| rare kinds, a tree without keys | 0.23 | 0.54 | 62 | 9.8 |
| before | 7.19 | 7.97 | 136 | 10.1 |
| `keys=all` | 7.20 | 8.15 | 131 | 9.9 |
| `keys=matching` | 0.33 | 1.09 | 156 | 10.0 |
| `keys=none` | 0.26 | 0.82 | 141 | 9.8 |
| `nodes=matching`, before | 0.23 | 8.11 | 133 | 10.1 |
| `nodes=matching` | 0.26 | 1.08 | 153 | 10.0 |
| all events, a tree without keys | 11.9 | 12.7 | 126 | 10.9 |
| all events, `keys=all` | 18.8 | 21.3 | 221 | 10.9 |
| all events, `keys=none` | 11.8 | 13.1 | 241 | 10.9 |

Each load hashes its levels differently, and another gave 113 to 127 reads for rare kinds. A keyed tree takes twice the reads even without its keys. It has twice the
files, whose indexes are the likely cause. The unkeyed reply is 0.23 MB here, and not the profile's 0.13, on the same code.

| bytes a node, at 200,000 nodes/s for 55 s; two runs each | before | after |
|---|---|---|
| written to the log | 101 to 102 | 77 to 79 |
| written by all stages | 191 to 196 | 135 to 149 |
| read by all stages | 175 to 195 | 118 to 128 |
| stored, once settled | 103 to 106 | 71 to 73 |
| the ingest node's peak memory, MB | 899 to 967 | 587 to 604 |

These runs are too short to show the archive's tables, and an index row still had its whole hash.

## What I got wrong

**That a fresh leaf's keys could come from the store.** A follower had been getting every key with the heads, and kept them by id through all merges. With keys apart
it read each block's from its slot, and again from its run. Every test passed, and only a run beside appends showed it.

| 8 queriers beside appends, rare kinds | store reads a query | p99, ms |
|---|---|---|
| before (a release build; the others have debug assertions) | 0.05 to 0.06 | 66 to 78 |
| keys apart, cached by file | 3.5 | 176 |
| owners send keys to nodes whose queries want them, which cache them with the head | 0.34 | 148 |
| keys that are read later join their head too | 0.20 | 96 |
| `keys=matching`, cached by file | 1.9 | 122 |
| `keys=matching`, with the head | 0.02 | 31 |

The faster runs ask up to 20 times as many queries of the same appends, which lowers their reads a query. In reads a second, the default went from about 80 to 740, and back to 110.
An owner's own cache of heads has no keys, and neither has that of a node that is asked for none.

**That rounds could be compared in a story.** A lookup counts as waiting for whichever answer came last, so the count moved by one either way with the order of the
answers, even as the least of twelve. The story now checks the order of requests: nothing is read after the spans' heads.

## Left

- `keys=matching` decides by a head's kinds and times, so with `contains` it reads the keys of a span in which nothing matches. A block's keys are read whole.
- An excerpt repeats its few nodes' keys. A search that has none to read takes a round for the keys after the heads.
- A path's keys wait in the cache for spans. If that drops them before they are sent, they are read again.
