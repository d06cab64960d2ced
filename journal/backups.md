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

A tree's id salts its levels and index rows, so a restored tree must keep it. Nodes cache by that id. That is why a restore refuses a store that has held the tree.
