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
