# Sending and reading fewer bytes

## Compressed JSON

A reply in JSON is compressed if `Accept-Encoding` names `zstd` or `gzip`. ZSTD takes 256 KiB at a time as a frame of its own, with the thread's context. One stream for each reply would hold over a megabyte while it waits for the link. gzip has to be one stream, since many readers stop after its first member.

| one path with all events, on loopback | MB | s |
|---|---|---|
| plain | 85.4 | 0.16 |
| ZSTD 1 | 20.0 | 0.25 |
| gzip 1 | 35.0 | 0.55 |
| gzip 2, which is used | 24.9 | 2.2, under twice the load |

These are single runs of a test build on a busy machine, by `journal/time-over-a-link`.

On loopback that is a loss, and a browser or `requests` asks for it unbidden. It was kept, since the client has asked.

## Matching keys

`keys=matching` read a block's keys if any node in it had an event of the kinds. Few of a block's nodes lie on one path. The head's digest says which nodes have the rare events, so the keys are now read only if one of those is on the path.

A new query node was asked for the paths of 32 crashes in `search`, with 3M nodes, rare kinds and an instant store. After the first, a path took **24.4 and 24.5 reads before, and 19.7 and 19.5 after**, in two runs of each. Its bytes from the store fell from 217 to 156 KB. The replies were the same.

It goes by kinds alone. With a filter on text it still reads the keys of nodes that the text rules out.

## Lean event columns were not built

Lengths for offsets, deltas and a dictionary of kinds would save 5%, 12% and 19% of a keyed reply for rare kinds, logs and all events. That was computed from saved replies.

Standard Arrow cannot say this, so it needs a new format, and a decoder in each client. And a node now sends events as their spans store them. In a new format it would decode and encode them for each cold query, and cache them twice. With [the cache on disk](paths-on-disk.md), a trunk crosses the link once anyway. It would pay for unrelated paths with all events.

### Within standard Arrow

A better ZSTD frame would need no new format, and old programs would gain too. These are the buffers of one path with all events, which has 18.07 MB, compressed again batch by batch. The times are CPU, in single runs on a busy machine.

| buffer | plain, KB | level 1, as sent | level 9 | level 14 | level 16 |
|---|---|---|---|---|---|
| offsets of the lists | 1,602 | 643 | 646 | 371 | 383 |
| offsets of the kinds | 1,602 | 986 | 986 | 447 | 447 |
| offsets of the bodies | 1,602 | 1,185 | 1,185 | 674 | 676 |
| those three, ms | | 16 | 40 | 197 | 216 |
| kinds | 2,394 | 214 | 129 | 111 | 101 |
| times | 3,204 | 877 | 880 | 876 | 875 |
| bodies | 27,302 | 6,962 | 7,623 | 7,394 | 6,394 |

Level 14 is the first that finds matches of three bytes. On the offsets alone it saves 1.3 MB, which is 7% of the reply and 12% of its events. But it takes the compression of a path's ids and events from 135 to 316 ms, in compact nodes and in cold queries. It was not taken.
