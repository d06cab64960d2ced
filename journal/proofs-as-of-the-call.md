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

## What was tried

- **Always waiting for the owner.** A lone piece that has not landed then costs a whole commit, where the store shows in one round that it does not count. A story in which a child must be refused while its parent's write is held showed that. So the reader first glances at the next two places if only one piece is on its way.
- **Racing the owner against a whole search** would need no timer. It was not built, since every proof of a busy log would then read slots.
- **Going back to probes after a listed reading.** A loss is reported only when two readings stop alike, and the two sorts never did. Two stories of restores looped for ever. A proof that has turned to listings now keeps to them.

## What is left

An end that was found in the store may be a collected slot, and only a manifest that is read afterwards rules that out. So a reader that cannot reach the owner still reads again if a merge passes the end within about three of its rounds. That is the spread in the third column.
One whose every round is longer than a whole merge could go on for ever. Curing that needs the manifest to say how far the log is collected.
