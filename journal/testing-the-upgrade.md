# The upgrade from 0.9.0, and the last changes to 0.10.0

A tester, a model that had written none of this code, read the last changes and tried the upgrade on real processes. The old program was the released 0.9.0.
The new one was a release build from shortly before the version was numbered, or a development build where that is said. The machine's load was 20 to 60 on 32 cores.
Each case ran once. **In the servers it found no wrong answer, and no loss of an acknowledged node. It found one of each in the agent.**

## Found

**After a loss in its spool, the agent could drop new lines and give their children other parents.** [That is fixed](bugs/lines-after-a-spools-loss.md).

**The changelog had no step for the commands that read the store.** After the upgrade, 0.9.0's `backup` exits with 1, so scheduled backups stop. Its plain `verify` calls a sound tree
damaged, and says to restore it. The changelog now has that step. It also lacked the new fields of Rust's `TreeDescription`, the last row of an old tree's status, and that a recovery can have old levels replaced.

**No bucket of the fixtures is in format 9.** No release wrote that format: 0.8.0 wrote 8, and 0.9.0 wrote 10. The code that reads format 9's record of acknowledgements has no test.

## The upgrade

| case | script | what held |
|---|---|---|
| The changelog's steps, with a token for some trees, rules, marks and policies. Trees were open, closed, empty, copied, restored, and pruned once or twice | [aim-at-the-upgrade.py](aim-at-the-upgrade.py) | 147 answers of 0.9.0's command line were the same at six moments. Those include the way back to 0.9.0, and restores of the old backup and of the updated one. A policy of 20 s was held for 50 s, and acted once it was resumed |
| Writers, readers, a follower and backups go on | `stored/upgrades_under_load` | 75,862 nodes, cursors, tokens and streams' names. It also passed on development builds: with `--kill --archive` on a store that takes one write a second, and with `--kill` once the upgrade set old witnesses back |
| The old levels are about 1,500 slots behind. After the upgrade, a compact or query node is killed 12 times. Then a pruning | [`behind`](aim-at-deep-trees.py) | 196 paths with random filters, an export and `verify`. The spans were deleted |
| 0.9.0 is stopped within a pruning: while it writes the copy, or the copy's spans. Then a backup, a drop and a restore | [`midway`](aim-at-deep-trees.py), seeds 0 and 2 | The new nodes finished it. 164 paths, the kept ids and `verify` |
| After the upgrade, `recover` gives up 30,000 merged nodes of a tree with spans | not kept | They were unknown as leaves and as parents. The other chain stayed whole, and runs replaced the spans |
| 0.9.0 is killed within four imports of 300,000 nodes with look-alike siblings, a `copy-paths`, a backup and two restores. A new import into 0.9.0's nodes is killed too | not kept | Each was finished after the upgrade, from old files or new ones. No node was doubled or merged |
| `rootline bench` loads 2 million nodes of `relay` and of `hubs` with 0.9.0, and goes on with nodes of 256 MiB | its phases with kills, bursts and cold queries | Every answer passed its checks |
| A striped cluster on two MinIO servers moves to one | `stored/striped_cluster_moves_to_one_store` | The same answers, from either release's backup |
| 0.9.0's Python tests, with its client and command line, against new nodes | all but those of the web page, the package and the manual | 465 passed, and four failed as expected. One of the 465 needed a second run, since my wrapper had the wrong name |

The OpenAPI file, the metrics' names and the commands' options lost nothing, except that `--source other` is hidden.
The old pages on the API, limits, stores, deploying and the Rust client were compared with the new ones. The other pages were compared only by the names that they quote.

## The last changes

| change | reading | fault |
|---|---|---|
| A stand-in claims a window in the swap that revokes it, and a merge's jobs are sized by memory | Sound. An overdue window of an old tree's history is still only revoked | [`hanging`](aim-at-deep-trees.py), on a development build: compact nodes of 64 MiB, 128 MiB and 4 GiB had 155 writes held for 12 to 25 s. 322 paths, an export of 794,458 nodes and `verify` were right |
| A check of a log takes the first look that passes | Sound. A look takes its number before it reads the mark, so it covers all that was acknowledged before the call | Only the kills above |
| An ingest node's budget counts its program | It also lowers that node's limit on queries, by 32 at most | A batch of 60 MiB passes a node of 256 MiB, whose pool is now 48 |
| Merges go on beside known damage | While some tops are put off, `verify` takes a failed read for a row that cannot be made. So it may not report missing rows of a tree that is damaged already | None |
| Forgetting waits for evictions | Sound. The two caches have a lock each, and no eviction enters its own cache | None |
| Whole routes, fewer indexes read ahead, and the merge at rest | They choose only what is read early, or when a merge is due | The benchmark's runs above |
| Writers spread over the URLs, and slow owners are relieved | Sound. A bucket keeps a home while returns are put off. The Rust client spreads only if the failed owner is among its URLs | None |
| A fence halts a busy writer | Sound. The write is conditional and changes no end, so it cannot hide a loss. The writer compares whole records, so it cannot take that write for its own. But an error of the halt fails the whole fence, although the halt proves nothing | 13 runs of `recover --failover` beside 30 writers, on a development build. The store took one write a second, or was slow and had lost replies and late writes. They took 9 to 38 s. No node exited, and 800,848 nodes were whole. Logs were kept of three runs, and show three halts |
| The agent's index, scanner and table of keys | The bug above. The scanner and the table are sound | Only the new tests |
| The upgrade sets old witnesses back | Sound. The witnesses are listed while the roster is still the old one | The changelog's steps again, and the script of the paused node, on a development build |
| A chain with very many kinds is stored as rows, and old ancestors are sought in the archive first | Sound. A wrong time only delays the other reads | [`kinds`](aim-at-deep-trees.py), on a development build: 121 paths through stretches with up to 50,000 kinds, with trunks and after a pruning. No archive was involved |
| A merge surveys a giant cell, and has uneven ranges | Nothing was found | **None:** no tree here is known to have had a giant cell |
| A stop is passed on, scans' priority, and backups on MinIO | Nothing was found | None |

## A second tester

Another model read the same changes again, and those to ownership that followed. **It found no loss and no wrong answer, and one way to be stuck for good.**

**An owner that had lost one store of several could keep its failing partitions for ever.** An owner that still commits had just been changed to be relieved, and never suspended.
But only a third of the owners is ever out for slowness, and the partitions of an owner with failed probes are not moved as stuck. In the story `two_of_three_owners_that_have_lost_a_store_…`,
one owner was relieved, the other stayed, and appends still failed after 90 s, in four seeds of four. Commits now excuse failed probes for a minute. The story then passes in 24 seeds of 24, with a limit of 80 s.

The price is that a store which is slow for all for over a minute can again get a committing owner suspended, if one peer is lucky. Ending the excuse at 20 s would undo most of the change.
Ending it only for owners whose partitions are reported as stuck would be more exact, and was not tried.

| change | reading | fault |
|---|---|---|
| Giant cells, final runs, and files' true ranges of cells | Sound. Readers only need a range to hold the file's cells, so a wider one is still right. No sum meets a final run's size | [`giants`](aim-at-deep-trees.py), seeds 0 to 2, on a development build. Two compact nodes of 64 MiB were killed now and then. Each tree had 270,030 nodes, and 100 paths, an export, `verify` and a pruning were right. With dead ends the runs were merged. With 150 lineages many became final. **With one lineage of 2 kB events, none of 86 runs was merged** |
| The agent's scanner | Sound | [`lines`](aim-at-deep-trees.py): 138,312 lines with odd changes. All 54,249 that were saved are what Python's `json` reads. It refused 33 that Python takes. The 31 that were looked at have a comma in a kind, or the time `-0` |
| A release ends a search of the old log | Sound. The waiter is made before the cursor is read, so it misses no release. The dropped search could already be dropped by an error | None |
| The collector waits amid moves | It deletes no more than before. While owners change every 28 s or more often, it ends no epoch of a large log | None |
| Old ancestors are sought in the archive first | Sound. Every source is still read before a miss | None |
| Lookups count their heads | No deadlock was found. One lookup is always allowed, and any part of a query can end its wait for a place | None |
| The upgrade's witnesses, a passed-on stop, scans' priority, backups on MinIO, the spool's index, a rebuilt manifest's pieces | Nothing was found. If a node is killed between replacing the old roster and setting the witnesses back, no other node finishes that | None |

## Wrong guesses

- *An export of 0.9.0 lacks a parent.* Its CSV gives a root as its own parent.
- *A proxy in front of a node can stop an import halfway.* The writer follows the hint to the owner, and passes the proxy.
