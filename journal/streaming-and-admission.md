# Streaming paths, and admitting queries by cost

## The problem
A reply was read whole before its first byte, and took its memory in steps as it learned what it needed. Three faults followed.
- Its size in memory depended on how it was stored, so compaction turned a final 413 into a 200, and `nodes=matching` failed where all rows passed.
- Queries waited for memory while holding some. With 200 on a path of 400,000 blocks nearly all were refused after most of their work: answers fell from 3 a second to 0.2.
- Searches and typo suggestions decoded on the I/O threads, and key look-ups had no budget: 7.7 GB on a node of 1 GiB.

All figures are single runs on a 32-core AMD EPYC virtual machine whose load average was 40 to 200. Trust counts and memory, not times.

## The headers
The cost headers must count every read, and must come before the first byte. Both cannot hold for a reply larger than memory.

| option | verdict |
|---|---|
| count only what came before the headers | silently wrong for every cold query with all events |
| add the reads that the plan foresees | 200 cold queries on one trunk would each claim reads that one of them makes; raced copies cannot be foreseen |
| trailers only | urllib3 and browsers do not show them |
| **read first if it fits and is quick; else announce trailers** | what 0.2.0 answered promptly on a calm node is still exact, errors keep their status, and the exception says so itself |

Only the last was built. It gives up overlapping the reads with the sending for a reply that fits, which is at most its time on the wire.
`Rootline-Rows` cannot be a trailer, since clients check against it. So `nodes=matching` makes two passes, and the second skips steps with no match.

## Memory
- **Reading ahead.** A fixed window is too small for one query and too large for 200. The rule is the server pool's: more only while holding less
  than is free. The first step waits in one queue, and nobody waits while holding, so there is no deadlock and no timeout to break one.
- **A door that lets new queries in only between the old ones' steps** was rejected on paper: a turn of the queue takes about 30 ms, so it would admit 45 of a burst of 200 in time.
- **Slow clients.** A slice in the socket's queue pins its whole part. Cutting parts small fails for a node of 64 MiB, and always copying costs every
  client. So parts are lent while a budget lasts, and copied after that. A client that falls behind loses what was prepared, and a hash shows that the
  remade part is the same. The story for that hash first passed without reaching it: a budget grants an oversized request when it is empty, so a huge part was lent.
- **Long plans.** A path of 10 million blocks cannot keep its pieces. It is proven in stretches, and resolved again as it is sent.

## Admission
A query's cost is unknown at the door: the same URL is 60 pieces or 400,000. So all start, and need a place only once they prove heavy.

| 200 clients on 400,000 one-node blocks, against 3.1 to 3.2 answers a second for 6 | answers a second | slowest refusal |
|---|---|---|
| 0.2.0, as reported | 0.2 | 112 s |
| 32 places | 1.35 | 2 s |
| and 4 turns for what outgrows a place | 2.73 | 2 s |

The guess that places alone would do was wrong. The likely cause, not traced, is 32 descents contending for one shard of the head cache.
The simulation found another mistake: on a tiny node a place was smaller than what a light query may hold, so a path was resolved in dozens of stretches.

Peak resident MiB of a node with `--memory 256MiB`, under 200 clients that ask for 96 MB paths, deep paths, a key of 400,000 nodes, searches and outlines:

| | MiB |
|---|---|
| streaming and lanes | 365; outlines alone 731 |
| outlines folded inside the engine | 288 |
| and the allocator purges after 10 ms; without huge pages instead | 268; 230 |
| **and the allocator purges at once**, below 1 GiB | 189 |

With the levels built, and spans of 16 MiB added to the load, the last gave 238. At that size one client read a path of 10 million nodes, 1 GB in JSON, with a peak of 141 MiB from blocks and 204 MiB after the levels were built.

## A key in one round: not done
A proof finds a missing slot and then reads the manifest, which is two rounds. Sent together, the manifest may be served first; the slot is then merged and
collected, and its 404 hides an acknowledged append. Nothing that the reader sees tells this case from the log's end.

| way to one round | why not |
|---|---|
| accept both if they return within the collection's grace | a machine that is suspended with its clock between the two would answer stale, and no promise rests on a clock today |
| one listing that covers the log and the manifest | twelve times the price, idle logs only, and S3 does not document the order in which a page is read |
| the manifest marks an idle log, and an owner must clear that before it commits | sound, for idle logs; it changes the commit protocol |
