# Aimed faults at vouching, the placement and the cache of paths

A tester, a model that had written none of this code, read it and aimed a fault at each doubt. Every find came from reading. The machine had a load of 60 to 170 on 32 cores, so times say little.

## Found

| what happened | cause | now |
|---|---|---|
| A child was acknowledged on a parent that the store had lost | The owner found the parent in its own log before it had acknowledged it, and gave its mark. A mark ends at the last acknowledged slot, so the child's check passed in a copy without the parent. The second question had the same gap | Such a parent has no mark, and its view is confirmed after the child's write. `…_written_and_not_yet_acknowledged` failed in four seeds of four before |
| If an owner alone could not read an idle partition, no fork from it was ever saved. After a cold start no append to the whole tree was, since the search for orphans asks every owner | Only failing commands moved a partition, and an idle one has none. Before, the asker read for itself | The owner reports its second failed read in a row like a failing append, and the partition moves. Two stories never ended their wait before |
| Common HTTP clients could not read long JSON replies | They ask for ZSTD unbidden if a library for it is installed, and read one frame. A reply had many | One frame |
| Under `ulimit -f`, `rootline path` was ended by `SIGXFSZ`. So was Python with that signal's default | The cache wrote past the limit | It keeps no such path |
| 20 queries at once had 60 files of the cache open. With six paths, 200 would pass the usual limit of 1,024 | Each query opened each path that it offered | Queries share them. |
| A node that started founded a second cluster, if the roster was at its third key and the second was gone | A new node lists the keys only if the second exists | Two stories in `placements.rs` |

For the unread partition, the other cure was to let the asker read once the owner has failed. That brings back the reads of others' logs just when the store is in trouble.

### ZSTD and clients

Each client fetched two paths five times, with its default headers. All ten tries agreed.

| client | many frames | one frame |
|---|---|---|
| httpx 0.28.1 and 0.29.0, urllib3 2.2.3, aiohttp 3.13.3 | an error | right |
| urllib3 2.8.1, aiohttp 3.14.5 | right | right |
| httpx 0.27.2, urllib3 2.0.1 | not tried | right |
| aiohttp 3.13.0 | not tried | an error: it decodes each chunk as a whole frame. It must ask for gzip |

A reply now keeps its coder, with a window of 64 KiB. A path of 14 MB took 4.08 MB against 4.09. A hundred stalled replies took 68 MiB against 43, and gzip's take 70. In single runs, a reply's CPU was 0.08 s against 0.05, and gzip's 0.2.

## Where the old protections for parents live

| the old code | now |
|---|---|
| confirmed the views of foreign parents from its own cache or reads, after the write | It takes none. The owner's mark or second answer stands for them. **That missed parents past the mark** |
| read the store if an owner did not answer | The question follows the partition to its heir. **That missed an owner that serves and cannot read** |
| renewed a stale manifest before it used a cached parent | `answer_at_once`, `answer` and `look_up_here` |
| checked the ties of inherited pieces before a node became a parent | `confirm_rooted`, at the owner |
| proved in the store that a parent is unknown | The same `locate`, at the owner, which trusts no view of its own |
| searched all partitions for orphans | `AboutTies::Unmerged` and `Confirm` |
| looked at the parents again before a slot that had stalled | `recheck`, which asks the owners |

## What held

- **Parents,** in `failures/forks.rs`: a cut between two owners, one way and both; heirs that need each other; an owner that dies or pauses between its two answers; a former owner that wakes; a rollback while the owner dies, pauses or restarts, or after four owners have joined, each with and without a mark; a stall of 10 s during the second question.
- **The placement,** in `failures/placements.rs`, with one seed: 1.2 s into a node's return, the coordinator dies and the roster is lost, or all heirs die, or all owners, or all drain at once. Each partition was back at its first owner within 50 s.
- **An upgrade from 0.9.0** on real processes, under 48 writers that fork from each other in six trees. Once all nodes were killed, and once they were replaced one by one, which the manual does not allow. Then one owner was killed, and then the other three. All 26,565 acknowledged nodes were counted, 2,487 paths equalled the writers' record, and `verify` passed. The longest waits were 11 and 19 s.
- **The cache:** 446 random questions in Python and at the command line equalled the answers without it. They had 18 filters and all choices of keys and nodes. They included forked processes while a thread queried and damaged files, a file system of 1 MiB that filled, another user with an own, a read-only and root's folder, and a tree that was backed up, dropped and restored. Its lost leaf was unknown.
- **Slow clients** on loopback: beside 20 that read nothing, 30 that read 0.5 or 2 MB/s got whole replies in at most 1.05 times their own time, and a fast one took at most 0.36 s.
- **A full link,** which was one budget of 15 MB/s for all readers: beside 14 that stopped reading, 50 got their 6.3 MB after 13 to 24 s, where the link needs 24 for all. Six that read 0.2 MB/s took just their own time. Every reply was whole, and none paused for over a second.
- **Tokens:** with a path on disk, a reader's, a writer's, a wrong and no token got what they get without the cache.
- **A node that is killed in mid-reply:** `curl --compressed` fails in both codings.

## Not tried

- Two clusters, and pruned or recreated trees, beyond the cache's own tests, which passed.
- An older roster that is put back, and a real store's limit on versions.
- The two bugs of parents were not run on the code from before the change. That it had neither is from reading.
- A doubt with no test: a search for orphans notes `searched_ends` after the owners have answered. A piece that its node learns of in between counts as seen. [A story and a patch](testing-checkpoints-and-the-agent.md#the-search-for-orphans) exist.
