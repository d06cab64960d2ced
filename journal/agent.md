# An agent for workers that fork

[A later decision](agent-evidence.md) has changed its waits, repeats and late parents.

## The problem

A fork server in C had no way to record. A writer does not survive `fork()`, so a branch cost 330 to 540 ms. Parents needed ids, a pipe into `import` saved nothing until its end, and an outage stopped every worker.

## Exactly once

A node gets a number once its parent is known, and is sent only after that is synced. A small file says which ids the numbers stand for. Each start seals the last stream, which tells exactly what is saved, and opens another. The options here were weighed, and only the chosen ones were built.

| option | why not |
|---|---|
| A named stream, sent again from the spool's start | A restore ends it, 4 billion ids last two hours at the target, and a refused node leaves a hole. So a map from numbers to ids is needed anyway, and then the name adds nothing. Two copies of an idle spool would also share it |
| The client's `Writer` | It numbers in memory, and gives up at a deadline |
| Asking the cluster about each node's own key | It would catch duplicates across machines, but costs a look-up for each node, and cannot work in an outage |
| Keeping saved segments as the window of repeats | A full disk could then be emptied only by giving up the window. A ring of 32-byte slots takes its room before the nodes do |
| Removing segments only in order | One waiting node in the oldest would pin a full disk for good, since its release needs a write |
| Writing the map by rename | It needs room, so an agent that starts on a full disk could never open the stream that empties it. Two copies are overwritten in turn |

One record is one sync, so a bad record with a whole one behind it is damage and not a tear. Damage to the very last record shows by the index.

### The index

The first index was one file, overwritten in place, that listed the segments. A crash could tear it, so an absent or torn one had to ask for nothing. And it had no lengths, so a cut at a record's end did not show in the last segment, nor in one whose cut records held only waiting nodes.

| option | verdict |
|---|---|
| Note the length without a sync | It costs no time, but lags by up to 30 s after a power loss, which is when files get cut |
| Two copies, both written at each commit | Three syncs for each wait |
| **Two files, written in turn, with a version** | Chosen. A wait for `spooled` takes two syncs, where it took one. A torn file falls back to a state that no wait has passed |
| A length for each segment | It names the cut file, but outgrows its 4 KiB, and a full disk must not stop a removal. The earlier segments share one sum |

The index is written before `streams.*`, so each shows the other's loss. Removing `index` was the way to give a file up, which made an accident look like consent. `--accept-loss` replaces that.

## What failed

- **Waiting nodes could fill the whole spool,** and the queue let a blocked worker add 32 MiB more. The test of "holds up no other" hung. A connection now has 2 MiB of the queue.
- **My first cure, an eighth of the spool, hung the seeded test.** It charged 400 bytes of memory for each node against the disk, so workers below another machine's parent were blocked early in an outage. Memory and disk now have a limit each. The test stayed as it was.
- **I guessed that a closed tree refuses a seal,** and wrote a binary search for the stream's end. It answers, even once pruned, so that went.

## Speed

`agent/measure.sh` reads each thread's CPU time. A line has 165 bytes. The target allows 2,000 ns a node. These are medians of three alternating runs on a quiet machine, with 16 workers and the agent on one core, in a release build without LTO.

| ns a node | first version | with the window's misses overlapped | floor, estimated |
|---|---|---|---|
| intake: read and parse | 1,430 | 1,436 | 900 for the kernel, 170 for parsing at 1 GB/s |
| keeper: window and spool | 741 | 467 | 200: one miss, and 115 bytes into the page cache |
| sender, mostly ZSTD | 356 | 329 | 200 |
| all | 2,527 (2,342 to 2,655) | 2,231 (2,207 to 2,500) | about 1,500 |
| nodes a second | 385,000 | 441,000 (386,000 to 443,000) | 670,000 |

**That missed the target of 500,000 by 12%.** The second version also hashes in the intake, and sizes its table once. Those were not measured apart.

A profile on a busy machine gave 42% to the kernel's side of the read, and 24% to parsing. Each write is a buffer that one core allocates and another copies and frees, which no reader can batch, and the header may not buffer. I had guessed that a quiet machine would halve the busy one's 2,900 ns. It took off a quarter.

A worker pays 2.0 to 3.0 µs for a node, and a branch of ten nodes takes at most 74 µs more than an empty fork. The agent pays about 150 µs for such a connection. The intake sleeps 200 µs after a small read so that a write seldom wakes it; the gain of that was not measured.

## Left

- Waiting nodes are held in memory. In a long outage, a worker below another machine's parent is blocked at 256 MiB, although the spool has room.
- No test has a path that is too deep, a proxy's 413, a stream's last id, `recover` or tokens. The power losses and full disks are those of a preloaded library, and the seed fixes the record and the faults but not their timing.

## Another parser would not reach the target

A second profile, of a release build with LTO on a busy machine, gave serde_json about 15% of the agent. The kernel's side of the read had about 35%, new pages for the spool and the window 8%, and the window's cache misses 8%.

| one usual line, the best of 200 rounds | ns |
|---|---|
| serde_json 1 | 219 |
| sonic-rs, with the same derived types and no flags for the CPU | 254 |
| jiter, pulled field by field, building nothing | 157 |

So my guess above, that a scanner alone would do, was wrong: the best library saves about 60 ns of the 230 that were missing, and gives up the derived errors. The parser stayed. Writing the spool into recycled segments would spare the new pages, but a stale record must then be told from a torn one.

## A scanner, and a table without removals

A third profile gave serde 13% and the window 11%. Of the keeper's own loop, two thirds sat behind a counter's `lock inc`, which waits for earlier stores. Those were the table's: the warming read a bucket's control bytes, but not the place that an insert writes. With its removals, hashbrown took four misses for a node.

| change | what it is |
|---|---|
| [`line/plain.rs`](../crates/agent/src/line/plain.rs) | It reads only a node with its fields in the manual's order and no escapes, and leaves all else to serde. So the derived errors stay, and a line with escapes pays one more pass. A test compares the two on every small change of five lines |
| [`keeper/recent.rs`](../crates/agent/src/keeper/recent.rs) | A bucket is one cache line of seven entries, each with its number, so an entry expires by itself. It takes 16 bytes a node, where hashbrown took 10 |

The first is the intake's only change, and the second is the keeper's, but for the index's second sync. So the threads' times say what each gains. These are alternating runs of release builds with LTO, in ns of CPU time for a node. The agent was held to one core, which other programs shared: the load was 70 to 104 on 32 cores.

| | before | after |
|---|---|---|
| intake, 16 workers | 1,609, 1,670, 1,309 | 1,308, 1,226, 1,143 |
| keeper, 16 workers | 572, 620, 465 | 396, 406, 362 |
| **all, 16 workers** | 2,476, 2,610, 2,013 | 1,986, 1,902, 1,755 |
| **all, one worker** | 2,070, 1,973, 2,197 | 1,768, 1,693, 1,464 |
| nodes a second by the clock, 16 workers | 330,000, 322,000, 353,000 | 383,000, 367,000, 407,000 |
| the same, one worker | 344,000, 305,000, 218,000 | 327,000, 391,000, 365,000 |

Three more pairs with 16 workers, at a load of 60, gave 2,186, 2,236 and 2,176 ns before, and **2,111**, 1,723 and 1,847 after. By the clock they had 390,000, 388,000 and 343,000 nodes a second before, and 407,000, 509,000 and 428,000 after. In the worst of them the keeper took 618 ns, which was not traced.

So eight of nine runs are within the target's 2,000 ns. The rates by the clock are those of a shared core, and say little. One worker cannot reach 500,000 anyway, since it needs 2.1 µs for a node itself.

The kernel now has two thirds of the agent's time, and 54 of those 66 points are the reads of the sockets.
