# A node is known by its birth

This replaces [telling twins apart](telling-twins-apart.md). The code that lost is `crates/cli/src/import/target` at f67a216a.

## The problem

0.9.0 paired nodes by recorded ids where it had them, and by their look where it had none. Four scripts still showed nodes that were merged or doubled with
status 0: through a third tree, through a copy's file, after a recorded guess, and as text from another cluster. Each earlier patch had moved the guess and not
removed it. The missing fact was always the same: a file did not say where its nodes came from, and a record said only where they had last been.

## The decision

A node's birth is the origin of the tree that a writer appended it to, and its id there. Files carry it in a column, and each turn records it. The comparison
has three steps, and a node's look pairs nothing in any of them:

1. **By name:** the same birth, or a recorded id. The content and the parent are then checked, and a difference is refused.
2. **By key,** for nodes that have no id from a tree.
3. **Doubts:** a new node beside a saved one that looks like it is refused, unless both births are known or both have ids in one tree.

Thirteen files of `import/target` went, among them the bipartite matching of subtrees. The program is about 600 lines shorter. The estimate was 1,200, and the
rest went into reading the files and targets of 0.9.0.

## Options

| question | chosen | lost, and why |
|---|---|---|
| A file without births | Its ids are recorded under a placeholder for its tree, and doubts are refused | Only into an empty tree. That is far simpler, but ends interrupted imports and nightly jobs at the upgrade, and shuts out Python's tables |
| Ids of 0.9.0's records | Births only where the record proves it. Otherwise placeholders, which a new export replaces | All as births. A copy of a copy would then be doubled by its original, in silence |
| `--source` | Kept, to answer a doubt. `other` no longer does anything | Deleting it. A nightly job between two clusters would have no way past a look-alike root that 0.9.0 imported |
| Asking the cluster for a file's tree | Kept for doubts alone, in 50 lines. It proves that two ids are two nodes | Deleting it. The same job within one cluster would have stopped at the upgrade |
| The column | The birth in full, of a fixed length | The tree and an offset from `id`. That is smaller, but two exports could not be joined on it, and an edited id would change it. A free length would make a cut cell another birth |
| A later export's parents | Found by the source's ids, which are recorded as aliases | A `parent_birth` column. It doubles the cost in text, and old files need the aliases anyway |
| A saved birth with other events | Refused | Added as new, as 0.9.0 did without a key. Then one birth names two nodes |
| A saved node from an edge list, and a look-alike with a birth | Refused | Merging by key, which is a guess if two campaigns share keys. Adding it doubles an archive whose edge list was written from the same tree |
| An empty key in CSV | `""`, which counts only beside a birth without quotes | A lone apostrophe. It survives other programs, but they all read it as text. `""` alone would give every node an empty key after a program that quotes all cells |

A tree that a release before 0.8.0 filled has no records, and has the same bytes as one that writers filled. Refusing its look-alike roots would refuse the
ordinary copy of one campaign into another. So that was a limit, until [it was refused in old trees only](bugs/old-imports-left-no-records.md).

## When records are lost

A tester had `recover` give up a record while the target kept its nodes. They then counted as born there, and the next import doubled them. The status of the
records' tree lists its recoveries. If it has any, a turn that would add nodes counts the saved ones in each recorded stream, and is refused if the target has more.

| option | why it lost |
|---|---|
| Refuse after any recovery of the records | It also stops a target that lost the nodes with their record, or lost nothing |
| Take unrecorded nodes for doubts, and refuse only look-alikes | `--source same` would double them, and so would an export with `--under` or other `--kinds`, whose nodes do not look alike |
| Write the loss into the records at the first refusal | It would survive a backup, but only if an import came before that backup |
| Send each turn in a stream of the target that is named after the turn | That proof would survive a backup. But two racing edge lists of one length would write the same record, and both win the turn |

The price is that a writer's nodes count too, since nothing tells them from those of a lost record. `--source unrelated` is the way on for such a tree.
An export had the same flaw: it gave those nodes births in the target, so a third tree doubled them. They now get a placeholder.

I expected a backup to keep the recoveries. It cleared the manifest's `log`, and they lie there. So a restored pair doubled as before, which
`recovery/restore_forgets_that_records_were_lost` showed. `PartitionImage::up_to` now keeps `last_recovery` in a tree of records. The stored layout and a backup's
requests are the same. Keeping it in every tree would be a line shorter, but would change the status and the alert of restored trees, where nothing needs it.

The other readers of `last_recovery` now treat restored records as they treat the original. This table comes from reading them:

| reader | in restored records that had a loss |
|---|---|
| The backup's check of history | A shorter archive is copied again and not refused. The log's history is still checked first |
| Outdated ties | The rows of cuts are looked up. They lie in the pieces and runs, which a backup copies |
| The end of streams | Nothing changes, since those of records are never ended |
| `recover` | With several partitions it takes one more round |
| The alert | It goes by the time of the recovery, so a restore does not start its hour again |

A backup that an earlier release wrote lacks the fact, and nothing in it can bring that back. The next backup of the original tree adds it.

## What it costs

One tree of 300,000 nodes with one short event each. Single runs, on a machine with a load of over 100.

| | 0.9.0 | with births |
|---|---|---|
| Parquet | 1.44 MB | 1.47 MB |
| CSV | 21.9 MB | 33.0 MB |
| JSON Lines | 41.1 MB | 55.2 MB |
| CPU of a first import | 0.89 s | 1.33 s |
| CPU of importing it again | 1.25 s | 1.66 s |

The times compare a release build with a development build, so they only rule out a large loss. A path in a format other than text takes two more requests.
In a tree that has received exports, it also reads all the records.

## How it was tested

`crates/cli/tests/e2e/births.rs` grows five trees in two clusters, and carries nodes among them by every command and format. A gateway fails some commands at a
chosen append. After each, the target must be the set of births that the model says, each with its parent and content. A second run strips the column from some
files, and allows a refusal that adds nothing. `clients/copies_of_0_9_0_go_on` begins with the real 0.9.0. Its jobs all go on. Of the routes that it
then tries for the first time, between copies that 0.9.0 made, about a third are refused as doubts. A child whose birth is known could settle its ancestors, which would lower that.

## Wrong guesses

- I took a stream's first id for one with a sequence of 0, and sealed that in a test. The sequence is drawn too, so ids say more about their tree than I had assumed.
- Pairing keys from the leaves up first named the wrong cause. A root with other events showed as a child with another parent. Such pairs are now undone, and the
  cause nearest to the root is named.
- A saved birth below a parent whose birth is unknown was refused for "another parent", which is false. Doubts now come first.
- A node's id in the tree that it was copied from looked needless once there were births. But a later export names its parents only by those.

## The way to 2M nodes a second, in bounded memory

Nothing is tuned yet. With births on both sides, the work is now a join and no longer a search:

- A node's partner depends on its birth alone. So the file can be cut into parts by birth and joined with the records' runs, each part on its own core. The checks
  of content and parent read saved nodes by id, in batches, and are independent too.
- A later export reads only its parents' records. It used to read their whole paths, and often the whole target.
- What still takes memory for each node is `Plan`'s ids and births, `Comparison`'s three lists, and `order::positions`. The first two are read in order, but for
  a parent's partner, and can go into the sorted spills that the payloads use. Parents then need one more sort.
- The depth-first order breaks the source's runs of ids, so a record may have a run for each node. Keeping the source's order within a stream would make records
  as small as the number of streams, and would drop `order::positions` for exports.
- The steps by key and for doubts are skipped when all births are known, and need not become fast.
