# Hot objects

## The problem

4,000 workers started within a second, and each sent `PUT /v1/trees/campaign` and opened a stream. They took 13.0 s, and another tree's acknowledgements waited for 10.9 s.
Each `PUT` read the descriptor three times and the name's second record once, and shared none of these reads. The store throttled that one object (8,206 refusals).
The node then narrowed its one window for records, each refused read kept its place in it, and the reads that commits need queued behind them.

So there were two causes: reads were not shared, and one object's throttling was taken for the whole store's.

## Sharing

Sharing had been added call by call, five times, and each new call had to remember it. It is now in `Store::fetch`, for every read of a whole record. A caller never joins a read
that has begun, since a drop or a commit may have come in between. It joins the next one. At most two run at a time for one key, and one waits.
That replaced the catalog's and the tree's own sharing of descriptors. Three things are more than a read, and are shared whole in the same way: creating a tree, listing the trees, and
the listing that proves a record absent.

| option | verdict |
|---|---|
| join the read that is in flight | wrong. In `a_shared_read_began_after_each_of_its_callers_asked` it gave a dropped tree's incarnation to a caller that came after the drop |
| a second read runs beside the first after 100 ms | my first choice. On a slow store, collecting 8,000 slots missed its 120 s by 3 to 4%. I take it that two callers waited for each other, but did not trace it |
| **after 20 ms** | that story passes, and a hot descriptor gets about 40 reads a second from each node |
| serve `PUT` from the cached descriptor | not built. It would answer 200 for a tree that has just been dropped |

With more than about 25 nodes all hot at once, the object can still be throttled. That then slows only its own tree.

## Throttling by tree

A refusal now narrows a window for its key's first two parts: a tree's folder, or one record. The refused request keeps its place there, and gives up its place in the lane.
Only when over eight such scopes are throttled at once does the lane itself narrow. A window for each object would have needed no notion of a tree, but S3's usual quota is for a prefix,
and one tree's many files would then have narrowed the lane for all. With one tree the behaviour is the old one, and the models in `store/traffic/tests.rs` pass unchanged.

## What each change gains

In the simulation, with three ingest nodes. Its store has S3's latency and no quota, unless the story throttles.

| story | without | with |
|---|---|---|
| sharing: 50,000 workers create the tree, open a stream, ask for its incarnation and append | 343,722 requests, 14.0 s; the other tree waits 4.9 s | 1,004 requests, 1.9 s; 0.26 s |
| sharing: 3,000 callers list trees, look up a key and ask for an absent tree | 6,464 listings, 7,290 reads of descriptors | under 900 of each |
| windows by tree: all reads of one tree's named streams are throttled | the other tree waits 4.7 s | under 1 s |

With processes and the stand-in's `s3` profile, on 32 cores with a load average of 35 to 50 from other work:

| workers | all have started after | the other tree's slowest acknowledgement |
|---|---|---|
| 4,000, with 0.7.0 | 13.0 s | 10.9 s |
| 4,000, with a `PUT`, a proof or a seal | 2.2 to 2.4 s | 0.30 to 0.36 s |
| 15,000 | 9.3 s | 0.66 s |
| 50,000, from one Python process that may open 20,000 files | **49.9 s** | **2.2 s** |
| 50,000 that also append, from six processes; two runs | 9.7 and 7.0 s | 0.48 and 0.50 s |

Nothing was throttled in any run after the change. In the fourth row, the other tree's writers were threads of the same overloaded process.

**The client was the limit there.** `start-workers` gives the other tree a process of its own, and counts both sides' CPU time. Each of 50,000 workers connects, creates the tree, opens a stream and appends, on three ingest nodes.

| client processes | load average | all have appended after | the busiest client's CPU | all ingest nodes' CPU | the other tree's slowest acknowledgement |
|---|---|---|---|---|---|
| 1 | 80 | 46.0 s | **35.4 s** | 34.9 s | 0.25 s |
| 6 | 80 | 16.0 s | 8.6 s | 35.0 s | 0.26 s |
| 8 | idle | 6.3 s | 6.4 s | 38.5 s | 0.23 s |

One Python process needs 35 s of its one core, while the nodes' work spreads over many. With several processes, 19,000 and 26,000 calls met a failed connection and were sent again. A node of 4 GiB keeps 16,384 connections.

## A 429

One 429 used to pace all of a node's rewrites for a minute, on any store. I first made the pace per name, and required two refusals. A store that does have the limit then refused 41 of 151 writes,
where its test allows 30. It also gained little: the busy names are the ones that meet a 429, and the ones that matter. The probe at a node's start already writes one name eight times within a moment.
If the store takes that without a 429, it has no such limit, and later ones are only throttling.

## A full store

A drop begins with a write, which a full store refuses. An error that says what to delete by hand would have contradicted the manual. A ballast object, deleted to make room, costs space for ever,
and any writer may take the room first. So the drop deletes the tree's own files, a page at a time, until its write succeeds. The levels go first, and no slot goes: a tree without runs is `corrupt`,
but one without its last slots might only look shorter. The price is that an interrupted drop can leave a damaged tree, which its user had asked to delete.
