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
