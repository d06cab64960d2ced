# The simulation

## The problem

The commit protocol's dangerous races need a node to stall at one request while others take over, merge and collect.
Real processes meet such a race seldom and never twice. The simulation has to reach them often, and replay them.

## Where to cut

The engine takes its store, peers, task spawner, clock and seed as arguments, so the simulation implements those and runs
on Tokio's paused clock. `turmoil` would also have covered HTTP, but needs `--cfg tokio_unstable` for the whole
workspace to seed Tokio's random numbers; it was not tried. Tokio's source shows that those numbers reach this code only
through `select!` and `sync::watch`, so the engine uses `biased` and no `watch`. The replay test passed the first time.

A process is a gate in front of each of its tasks' polls. The same gate makes a ready task yield one time in twenty,
which varies the order of tasks that Tokio would always run first in, first out.

A seed at first cost 190 ms of CPU, and 470 ms once empty caches were among the settings. The profile was flat, so the
savings came from doing less: smaller batches, shorter runs, a read-back that covers each node once instead of asking
for every leaf's whole path, and mimalloc. It is now about 80 ms on a busy machine, for 230 nodes, 10 incidents and
5,400 store requests. The aim was 50 ms.

## Bugs found

None lost an acknowledged node or gave a wrong path. One gave a wrong refusal; the rest left work undone.

| bug | first seen | story |
|---|---|---|
| An owner outlived the catalog's copy of its tree, never learned of new partitions, and answered `unknown_parent` for their acknowledged nodes | seed 88 | `an_owner_that_was_idle_accepts_parents_from_new_partitions` |
| After growth or a drop, an owner nudged the wrong compact node for ever, at a store read a second | 95, 178 | `growth_that_moves_a_partition_between_compactors_leaves_no_log_unmerged` |
| An owner went on answering 429 from an old manifest after compaction had caught up. A later change removed the fix, and 14 of 1,000 seeds failed again | 103; 128 | `appends_get_429_while_compaction_is_stopped_and_then_recover` |
| A nudge was dropped when its sender took the only compact node for dead. That node saw no change of members, so it never swept | 656, 1947 | `a_compactor_that_only_the_owner_took_for_dead_still_hears_of_its_work` |
| A takeover that failed after writing its fence told nobody, so the tree's merge lag grew for ever | 150 | seeds only |
| A stalled owner's retry created its slot again in a dropped tree that had been emptied, where it stayed | 14361 | `a_slot_that_a_stalled_owner_writes_again_into_a_dropped_tree_is_collected` |

Three more of the same sort were seen while reading the code for these, and fixed with them: a keeper that lost its
partition to growth told nobody, nor did a create that finished another's drop, and a merge could upload into a dropped
tree after it was emptied.

## Checks that were wrong

| check | what showed it | what replaced it |
|---|---|---|
| No garbage at the end | A held write landed 14 s after its slot was collected, in an idle tree. No design that makes no requests for idle trees can see that | Only files whose write was held may remain. Then a new member causes a sweep, and none may, but in dropped trees. `docs/promises.md` states the limit |
| No path is refused with 1 MiB of memory | 413 is the documented answer. The small budget was meant to shrink only the caches | `most_cache_bytes`, down to 0, with 8 MiB of memory. The check was partly right: 413 then counted what a query loaded, and not its reply. With that fixed, 1 MiB is among the settings again |
| All clients finish 90 s after the faults stop | Seed 425's search was turning its pages steadily, over an empty cache | Each call, with its retries, ends within 90 s of its own start |
| A client hangs up after 30 s and tries again | With no cache, 2 lookups in flight and a slow store, a long path needs more than 30 s (seeds 17229, 32159, 45406). The engine allows 120 s | No hanging up: a call that passes 90 s fails the seed. That alone was looser for every other seed, so with any other settings a reply after 30 s still counts as lost |
| A path of 2^k blocks takes at most 2k + 6 rounds | See below | The median of nine trees does, and the worst at most twice that. This is looser for a single tree |
| With a run's file missing, an absent node is `unknown_node` | That file may be the one that could hold it, so `corrupt` is right | Paths to the file's nodes and through them give `corrupt`, naming it |

Rounds of a cold query with no packs, one node of the path in each block, and no cap on lookups in flight; ten trees.
"Ideal" is a separate breadth-first model of towers and trails that counts no catalog, manifest or index reads.

| blocks | engine: least, median, most | ideal |
|---|---|---|
| 32 | 7, 9, 9 | 4, 5, 5 |
| 256 | 13, 16, 18 | 9, 11, 13 |
| 2,048 | 21, 22, 34 | 15, 19, 37 |
| 16,384 | 32, 35, 40 | 23, 26, 34 |

That is about three rounds for each doubling, and the ideal breaks the first bound too. With the production cap of 256
lookups in flight, 2,048 blocks took 27 to 40 rounds: without packs a long path also pays a round for every 256 blocks.

## Removing each guard

`scripts/remove_guards.py` ran all 24, and a test noticed each. "Seeds" says whether the first 200 random seeds did.

| guard removed | story that fails | how | seeds |
|---|---|---|---|
| the fence | `a_frozen_owner_cannot_commit_after_takeover_and_collection` | acknowledged nodes are lost | yes |
| fences are never deleted | the same | acknowledged nodes are lost | yes |
| a contender's floor check | `a_stalled_contender_that_refills_a_collected_slot_owns_nothing` | acknowledged nodes are lost | no |
| a reader's floor check | `a_reader_does_not_take_a_collected_slot_for_the_end_of_the_log` | a saved node is unknown | yes |
| the nonce | `rivals_whose_slots_are_alike_do_not_both_win` | a stream is handed out twice | no |
| reading a refused slot back | `a_writer_whose_replies_are_lost_does_not_lose_to_itself` | service does not resume | no |
| the identical retry | `a_commit_that_was_given_up_may_land_late_and_is_saved_once` | `corrupt` with no damage | yes |
| the freshness proof for nodes | `a_deposed_owner_refuses_nothing_that_its_successor_saved` | a saved parent is unknown | yes |
| an owner's commit before it refuses | the same | an open stream is refused | yes |
| the second look at the descriptor | `a_node_that_remembers_a_dropped_tree_answers_from_its_successor` | a live tree is unknown | yes |
| claim revocation | `a_compactor_whose_claim_was_revoked_publishes_nothing` | nodes are counted twice | yes |
| claims protect files | `a_file_that_is_uploaded_but_not_published_is_not_collected` | live files are deleted | yes |
| If-Match | `a_frozen_compactors_manifest_cannot_replace_a_newer_one` | compaction never ends; elsewhere nodes are lost | yes |
| the retry after collection | `a_query_outlives_the_files_that_it_began_with` | `corrupt` with no damage | yes |
| checksums | `a_flipped_bit_anywhere_in_the_packs_changes_no_path` | a wrong path | yes |
| a merge's balance | `a_merge_whose_nodes_do_not_balance_is_not_published` | the changed node is published | no |
| the gap check | `a_false_link_under_a_good_checksum_gives_corrupt_and_no_path` | a wrong path | no |
| a drop's closing fence | `a_stalled_writer_cannot_revive_a_dropped_tree` | a dropped tree acknowledges | yes |
| 429 for backlog | `appends_get_429_while_compaction_is_stopped_and_then_recover` | the log grows without bound | no |
| the store probe | `a_store_that_ignores_conditions_is_refused` | the node starts | no |
| hedging | `a_stalled_read_is_raced_by_a_second_copy` | the query fails | no |
| merged reads | `two_hundred_queries_share_one_failure` | 3,802 reads instead of about 19 | no |
| the commits' own lane | `a_query_storm_is_capped_and_does_not_starve_commits` | the commit waits | no |
| the version in a swapped record | `a_stalled_swap_fails_although_the_tree_is_back_as_it_was` | the version does not rise | no |

Random seeds missed a contender's floor check and the nonce, two guards that safety rests on, so the stories are needed
beside them. The last story checks the counter itself: its stale swap fails even without one, because a descriptor holds a
random incarnation.

## The run of 100,000 seeds

A first run, at `d94dfbb`, was cut off after 75,000 seeds with no failure. The whole run was made at `4832897`, after some
checks had been made strict again: 23M nodes saved, 3.4M reads checked and a million incidents. 99,997 seeds passed. None of
the other three lost a node or gave a wrong path.

| seed | failure | fix |
|---|---|---|
| 45580 | With a cache of 20 KB a path took 36 s, where 30 are allowed | The cache had eight shards, and no index fitted in one. A small cache now has one shard. Not rereading a head whose body is needed anyway was tried first, was not enough, and stayed |
| 78041 | A slot stayed in a dropped tree: the compact node that had accepted the nudge crashed | The nudge is accepted only once the descriptor lists the incarnation for collection again |
| 92243 | A dead node's fence landed late in an idle partition, and merge lag grew for ever | Lag counts commits only |

All three pass now and are in the fixed set. Each later got a story, and an entry in `guards.toml` that takes its fix out.
The 100,000 were not run again.
