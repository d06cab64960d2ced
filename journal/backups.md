# Backups while appends go on

## The problem

The manual said to stop the ingest and compact nodes and copy the prefix. Under a running cluster a copy fails twice over: files vanish 12 s after a merge, and the partitions'
logs are read at different moments, so a child can be copied without its parent.

## Holding the files

| option | verdict |
|---|---|
| A pin in each manifest | Makes the backup a writer, stops collection for hours, and needs an expiry for a backup that dies |
| The bucket's versioning | Not on every store, and gives no consistent moment |
| **Take later snapshots until one is copied in time** | Chosen. Archived runs never change, so they go first, and each further round needs only what the last one missed |

It fails if copying is slower than writing. A backup that slow would never catch up with pins either.

## A consistent end for every log

Slots do not say which others they depend on, and their times are not exact enough to cut by. Reading the logs until two readings agree never ends on a busy tree. But the state at
any instant between two readings is consistent and lies between them. So the largest consistent cut below the second reading holds all of the first, and finding it takes only the heads
of the slots between the two.

## The layout

The first idea was a copy that nodes could start on. But a tree has many manifests, and an update that dies between two of them leaves a child without its parent. One record
holds them all instead, and a restore is a copy back.

A tree's id salts its levels and index rows, so a restored tree must keep it. Nodes cache by that id. That is why a restore at first refused a store that had held the tree.

## Undoing a drop, and a backup that loses files

A store that had held the tree could not take it back: its closing fences are there for good, and nodes cache by the tree's id. The id did two jobs, so the descriptor now has a
salt apart from it. A restore takes a new id only where the old one was used, derived from it so that a second attempt finds the first one's files. Always taking a new one would
have ended every token at a disaster recovery. A backup keeps its files under the salt, so the restored tree goes on incrementally.

The backup had a snapshot of its own, with three readings of the logs. It now takes the queries' snapshot, and keeps only manifests from just before it, since the snapshot's
own may have merged slots that it leaves out.

A backup took for granted all that its last record named. Keeping every name to compare with a listing would take a gigabyte for a year's tree. But the listing that finds replaced
files passes every file anyway, and a manifest has the number and the bytes of its live ones. If the two differ, each file is looked for once.

## Reading back in turn

Each run read the whole backup again. That is 2.4 TB and, by estimate, two hours for 30 billion nodes, even with nothing new. The options were weighed, and only the chosen one was built.

| how a run knows what to read | verdict |
|---|---|
| A share by a hash of the name and the run's number, with no record | It cannot see a changed version, or say how old a check is. Runs that die would skip their shares |
| One sum of versions for each share, in the snapshot's record | A new or replaced file changes its share's sum, so a busy tree would read nearly all |
| **A list for each partition, with a hash of each file's key, size, time and version** | Chosen. It takes about 20 bytes a file, and is true whichever snapshot is committed, so it needs no commit |

The list is a queue, and is not sorted by time, so a wrong clock starves no file. A run that finds damage empties the list first. Otherwise a file that `--read-all` had found rotten, and could not mend, would pass the next run.

A 32nd of 2.4 TB is 75 GB, or about 4 minutes at the old rate. Listing 150,000 files takes 150 requests. **Both are estimates**; the stories count the reads of a small tree.

- A backup under 64 MiB is still read whole. Each partition reads at least one file.
- The first run after a tree is closed reads all. A snapshot from before a pruning cannot be mended, so that is the last chance.
- Such a snapshot is still read whole in every run. So a pruned tree's backup still takes as long as before.
- After any damage, the run compares every file with the tree, as it did before. That takes hours at this size.

My first story passed with an empty list of files, since it picked them by a word that `inspect` does not print. The other two failed and showed it.

Reading in turn was the wrong default, and is now `--quick`: see [the bug](bugs/backup-passes-over-a-rotten-file.md).
