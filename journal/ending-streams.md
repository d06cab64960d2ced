# Ending every stream after a restore or a recovery

## The problem

0.9.0 promised that a tree never gives an id out twice. A script showed otherwise in every run:

1. A job writes to a named stream, and the tree is backed up.
2. The job saves one more state, and hands its id to a worker.
3. The tree is dropped and restored. The job runs again under its name, and saves another state under that id.
4. The worker's crash is saved below a state that it never had.

The manual asked writers to open new streams after a restore. Both writers did, but a name leads back to the old stream.
`recover` had the same hole. Six of our own stories went on writing in a stream that a recovery had cut, so the tests had come to rely on it.

## How to end a stream

| option | cost | verdict |
|---|---|---|
| Write a seal for each open stream | It must find them all, so it reads a row for each of up to a billion streams. `restore` would have to write pieces, which it does not today | No |
| Call every bank so far ended, and give each partition a new one | One number in the descriptor, and no lookup | No. A tree has 512 banks, and one with 512 partitions has none to spare. It could not be restored |
| Compare the stream's last piece with where the log ended at the restore | Nothing new is stored for restores | No. A stream with no node has only a row, and rows have no stamps |
| Hide a tag in the first id's sequence number | No lookup | No. An old stream has the tag by chance, and new ids would lose 28 random bits |
| A random **series** in the descriptor, and a row for each stream that is opened in a series | One swap. In a tree that has been restored, one more row for each stream, and one more lookup when an owner first meets it | Chosen |

A tree that was never restored or recovered has the series 0, writes no row and makes no lookup.
The series is random and not a count, since a descriptor that goes back would give a count out again.

A recovery ends the streams while the tree is frozen, and before its first cut. After the cut nothing shows the loss, so a recovery that is killed between the two and run again would leave them open. Every owner has to take its partition over after the thaw, and reads the descriptor then.

## Streams that were first opened in the lost appends

Nothing is left of them, so there is nothing to end. In 0.9.0 only chance kept their ids from new streams: about one in 300,000 for a given id at 30 billion nodes.
Now each new series also takes a new bank for each partition. A restore into the same store skips the banks of the dropped descriptor too, which covers growth after the backup, and two restores of one backup.

That stops at 256 banks, so that a tree can still grow. A tree with 8 partitions gets new banks 31 times. Past that, and where the store has lost the record of a bank, chance remains. No stored fact could replace it there.

The price is that a recovery now changes the descriptor as a growth does. If an older descriptor alone is put back, it lacks those banks. The manual already forbids that.

## What a name gives

It could give a new stream, and jobs would then need no new name. But a job that runs again would save its first nodes twice, with no error. So the name keeps its stream. A job that has nothing new to save still succeeds, and any other is told.

The records of copies are a named stream too. Their ids only count turns, and imports of 0.9.0 must go on after a restore, so that tree's streams are not ended.

## Which trees "may have" lost appends

After a failover to a replica that lags, every tree can look whole. The store then has the bytes of one whose nodes have merely crashed.

| option | fails when |
|---|---|
| Every `recover` ends every stream | One tree has lost a slot, and the command covers all trees by default. A thousand healthy trees lose their writers |
| Only trees with a visible loss | Any clean failover. This is the hole itself |
| Trees that are older than the cluster's uptime, as for retention policies | The cluster was restarted a month ago. Or `recover` is run a second time, after the nodes have started |
| A node that notices the rollback leaves a note | The nodes die with their region, and nobody notices. It would also be one more write by a node that must stop |
| The operator says so with `--failover` | The operator follows the manual of 0.9.0 |

We chose the last, with a net under it. If no node is running and the command finds no lost object, a failover is the only reason to run it, so it ends the streams without the option.
A rollback takes a slot and its record of acknowledgements back together, so a slot that is missing under its record is a lost object and no failover.

The net errs to the loud side: `recover` on a stopped, healthy cluster ends its streams. It does not catch nodes that a supervisor has restarted before `recover`. Those can give lost ids out before any command runs, which is in the limits.

## Rebuilt manifests

The first proposal was that every rebuild reports that later appends may be lost. But a manifest that is lost alone is rebuilt by nodes, from receipts that are never deleted, and costs nothing. Reporting that would end healthy writers, and would make the result depend on who came first.

| what is left of the folder | result |
|---|---|
| receipts or merged files, and no watermark | rebuilt, with no report |
| just the slots of a restore, and no log has a later piece | rebuilt, with no report. 0.9.0 reported a loss here |
| nothing | rebuilt from the logs. A later epoch may have been merged and collected, so `recover` says that appends may be lost, records it and ends the streams. 0.9.0 said nothing |
