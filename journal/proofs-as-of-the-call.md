# A proof needs the log's end as of its call

**A slow reader of a busy log now describes a tree in 2 to 4 of its rounds, where it took 45 to 60 or never ended. If it cannot reach the owner, it takes 8 to 12.** [The bug](bugs/proof-chases-a-busy-log.md) says how this showed.

## The rule

A view must hold every piece that counted before the call. That is more than the acknowledged ones, since another reader may have shown a piece whose reply is still on its way to the owner. It need hold no later one.

1. **The owner says which pieces it has sent,** and the reader asks again until those are committed. A piece whose slot is not cut yet is not awaited. A merge cannot undo such a word, so the manifest need only show that the epoch is still open.
2. **A search of the store ends where its first whole listing did.** That listing and the record are read after the call, so they are the check for holes too. Only a fence still needs the newest place.
3. **A reading that the log or a merge has overtaken is made again by a listing,** and reads the manifest at once, beside the pieces. It was made up to three times by probes, and the third was not checked for holes at all.
4. **A lookup of a node ends when the node shows,** also in a new manifest's runs. It made two readings for an absence, and now makes one.
5. A description's lags count up to its call. They had included the call's own time.

The model `proof` has the first three. Without "the pieces on their way", which is the guard `tail-is-no-proof`, it leaves out a piece that another reader may have shown.

## Rounds

The stories of `queries/slow_readers.rs` have eight writers, a commit interval of 40 ms and a merge every second. Each of the reader's requests takes 350 ms. These are its times in units of that, over four seeds. They were taken before the glance below was added.

| | before | the owner answers | the owner cannot be reached | the owner freezes, and the partition moves |
|---|---|---|---|---|
| a description | 45 to 60, or none in 100 | 2 to 4 | 8 to 12 | 2 to 12 |
| a fresh leaf | 2 or 3 | 1 | 7 or 8 | 1 |
| no such node | 56, or none in 100 | 3 or 4 | 9 to 20 | 3 to 12 |
| no such key | none in 100 | 3 to 6 | 9 to 22 | 3 to 8 |
| no such kind | not reached | 2 to 4 | 8 to 27 | 2 to 9 |

On real processes, the script `description_never_catches_up_with_a_busy_log` had no description in 40 s before, and now has them in 0.5, 0.9 and 1.6 s. On nine machines with a slow one in each role, the longest path took 1.3 s and the longest description 1.1 s, where that had taken 10 to 13 s. That was one run of 150 s, with other changes too.

## What was tried

- **Always waiting for the owner.** A lone piece that has not landed then costs a whole commit, where the store shows in one round that it does not count. A story in which a child must be refused while its parent's write is held showed that. So the reader first glances at the next two places if only one piece is on its way.
- **Racing the owner against a whole search** would need no timer. It was not built, since every proof of a busy log would then read slots.
- **Going back to probes after a listed reading.** A loss is reported only when two readings stop alike, and the two sorts never did. Two stories of restores looped for ever. A proof that has turned to listings now keeps to them.

## Takeovers are as before

`zones::a_third_of_the_nodes_are_killed` and `…_cut_off` failed after this change, with an append that waited 2.02 to 2.14 s of 2.0. These are the longest waits in 32 tellings each, over four values of `STORY_ROUND`:

| | before: mean, longest | after |
|---|---|---|
| 9 nodes, the coordinator among the lost | 1.49, 1.75 | 1.51, 1.80 |
| 9 nodes, not the coordinator | 1.39, 1.58 | 1.38, 1.64 |
| 18 nodes, the coordinator among the lost | 1.76, 2.01 | 1.79, 2.14 |

The waits spread by about 0.14 s, so these means cannot be told apart. Two tellings passed the limit before, both in round 3, and five after. So the stories were marginal, and any shift can fail them. **That is not cured.**
In the worst telling the first owner is suspended after 0.84 s, and the second only after 1.22 s, by a later roster. Its last partition is taken over at 1.76 s, and the last commit ends at 2.14 s. I saw no proof waiting in that trace. Suspending both owners in one roster would gain the most.

## What is left

An end that was found in the store may be a collected slot, and only a manifest that is read afterwards rules that out. So a reader that cannot reach the owner still reads again if a merge passes the end within about three of its rounds. That is the spread in the third column.
A tester, who was a model, showed on real processes that this can go on for ever: with reads of 2 s under a light load, and once with 1.2 s under a heavy one. The script is `stalls/a_reader_without_the_owner_is_outrun_by_merges`.

Two cures were not built. The manifest could say how far the log is collected, which lags far behind the merges. Or a listing could be taken as a bound by itself, since the anchor's slot and all later ones stay. That holds only if a listing cannot miss a slot that is added while the one before it is deleted, which S3 does not promise.

The same tester found two more things, and no answer that lacked an acknowledged node:

- A description adds up views of different moments, so it can count a child without its parent. That was so before. The script is `queries/a_description_counts_children_without_parents`. The cure is to count up to a snapshot's cut.
- Where parents cross partitions, a snapshot proves up to three times. Counts, keys and children took 36 to 40 s on a reader with reads of 0.4 s that could not reach the owners. They had no answer in 70 s before.
