# Names that never come back, and one gate for deletes

Writes and deletes trusted a file's name, and names were counted in the manifest. A manifest goes back with the store, or alone, and
then the same name meant two files. Four rules replace that trust. Each holds without the others.

| rule | where |
|---|---|
| A job's number is at least the store's time in milliseconds | `Jobs::catch_up` |
| A file is created with `If-None-Match`. After a refusal the writer compares the bytes, to recognise its own earlier attempt | `Store::upload` |
| Every request that deletes follows a fresh look at the node's witness and at the root | `jobs/gate.rs` |
| Before a partition loses a file, its watermark records the oldest manifest that can do without it | the same, and `lsm/lost_manifest.rs` |

## Why a watermark
With counted numbers, the search for orphans could spare the files of a lost manifest version: their jobs were "not numbered yet". With
numbers by the clock, the first claim in the old manifest passes them all. Rejected on paper:

- **A list of the numbers that a history has given out.** It has no bound.
- **Deleting only orphans on record.** A late write, or garbage that overflowed, would stay for good.
- **Listing the data files before the first claim.** A later file may also be an upload that a restore overtook, which is no damage.

The watermark gives one invariant instead. A manifest at or above it has lost no file to the collector, so what it does not name is of no use.
One below it is `corrupt`, and nothing is claimed in it or deleted under it.

## Writes that a restore overtakes
A watermark that lands in an older copy would make a sound partition `corrupt`, and the write that closes a dropped partition's manifest
would destroy the copy's list of runs. `If-Match` does not stop either, since the object may be unchanged since the copy. So each is made in two
steps: a harmless write, a look at the store, and then the real write, conditional on the first. A store that has the first write is not older than it.
On a busy partition the second write of one collection is the first of the next.

## Cost

A small tree takes about 7 requests for its watermark until it has settled, beside 76 others. Histories of `many_small_trees_…` differ by 5 a tree, which is not explained; the one that was counted had a single sweep.
- One or two small writes for each collection of a partition, and one more write for each partition of a dropped tree.
- Two reads for each group of up to 16 deletes, which so take two round trips in place of one.
- One read, beside the manifest's, when a node has not read that for 6 s.
- A file's name takes 9 bytes in a manifest, where it took 3 to 5.
- The builders call a block old after 5 minutes, where they counted 512 jobs.

No rate was measured again.

## Limits
Two histories share a number only if a claim in each falls into the same millisecond, or a wrong clock has put the count ahead of the time. The conditional write and the tokens cover that.
A partition that format 4 collected has no watermark until its next collection.
