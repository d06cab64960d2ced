# Second readings of 0.10.0

A tester, a model, read the changes to the existing stories, seeds, checkers, end-to-end tests, Python tests and scripts from f67a216a to 9c3faa96. It had written none of them. It ran only the tests that it restored, each script with its control. Most deleted tests were judged by their names and descriptions. The format tests and unit tests were only skimmed.

"Demanded" means that the behaviour was changed on purpose, and the test demands the new one.

## Restored

| test | why its deletion was weaker | now |
|---|---|---|
| `a_repair_makes_a_merge_of_runs_again_that_one_store_has_lost` | It only deletes a file, so it fails on one store too. Its row had gone from the known issues | `a_repair_makes_a_lost_merge_of_runs_again`, open |
| `recovery/paused_old_node_outlives_the_upgrade` | It passed in 0.9.0. Its guard was deleted as code for old programs, and the case was called a limit. Only a node that has had no request is one | Open, and **fails with the real 0.9.0** |
| `stored/previous_release_writes_to_an_upgraded_store` | It shows with a real old node that a new store shuts it out | Passes with 0.9.0 |
| `door/issued_authority_cuts_nodes_off` | It was deleted with its fix. The unit test has no handshake, and no certificate from `openssl` | Passes |
| `retention/policy_drops_a_tree_behind_a_starting_node` | It still fails, and the other limits keep their scripts | Marked as a limit |
| `stops/roster_passes_a_stores_limit_on_versions` | It had never been added, and the bug was called a limit | Open |

## Weaker, and not mended

| test | what is lost |
|---|---|
| The two stories of `short_key_rows` | The bound on reads for rows of 0.4.0. No code writes such rows now, and the fixtures test their answers |
| `copy_records_a_lone_twin_for_good`, `grown_export_of_many_twins_is_refused` | Their pairing is gone, as demanded. But the changelog says that a new export into a target that 0.8.0 filled is refused, and no test of that was found. It needs a build of 0.8.0 |
| `policy_forgets_the_last_batch_of_a_killed_node` | Its demand is the same, but its policy was not halved. So it passes by the due time, and the batch is still missed. Its text and the limits say so |
| `stops/slow_keys_cut_appends` | It compared rates with 0.3.0. Only stories are left for slow keys |

## The others

| tests | verdict |
|---|---|
| Policies with halved times in stories and scripts, and `trap_removal` | As strict. The tree goes at the same moment as before, and the traps catch the same writes. Policies that were not halved are held for a day or more, or their tests wait for the removal |
| The policy's check in the seeds, `random_policies` and `rootline chaos` | Stricter: twice the time must pass. The planted early pruning would pass the old check |
| `full_store.rs` and the two scripts of a full store | Demanded. The store now gives room for the record alone, and a new test forbids a delete before it |
| `test_a_drop_that_may_have_begun_…` | Demanded, since a refused drop has deleted nothing |
| The twins' tests of `import` and `copy-paths`, and the unit tests of pairing | Demanded: they required a pairing by look. `births.rs` checks each birth's parent and content after random routes, which is stricter. The two tests of a target without records became a limit |
| The gate's scripts and stories that demand a refusal | Demanded. `outcome` tells a refusal from any other failure, and the controls still demand a pass and a failure. `baseline_pruned_by_0_8_0_adopts_a_new_bug` no longer accepts a warning |
| 39 scripts of crash reports | Each has a file of pairs with its name, and the same demand. They no longer pass through a node |
| The 11 scripts that [stories replace](quick-tests.md#scripts-that-stories-replace) | As strict for their guards, by that table, which was not measured again. Those accidents no longer run on real processes |
| The other stories and scripts of several stores | Demanded. Each takes one of several stores back, or damages a half-written object on several. The guards that also serve one store [have tests](one-store.md#what-was-kept) |
| `a_writer_finishes_a_close_whose_node_has_died` | As strict. The trap now catches only the close's own write |
| `a_damaged_second_record_of_a_name_…` | As strict. The new wait comes before the damage, and every assertion stays. A mend before `verify` would be right |
| Stories that reopen a stream after a recovery, and `killed_recovery_leaves_orphans_in_the_levels` | Demanded. That script now requires the refusal of the old id, an unknown leaf and a sound `verify` |
| Python's tests of exits | Stricter. Each case that was excused now has both statuses, with `abandon` and without. The fixture that abandons writers acts only in pytest's own process |
| `newest_is_the_commit_that_came_last` | Rightly deleted: it demanded the opposite of the API's page |
| The typing test of a path's filter | Demanded: Enter now leaves that box, which a new test checks |

## Later changes

Another tester, also a model that had written none of them, read the changes after 9c3faa96, and the rest of those that end streams. It ran nothing.

| tests | verdict |
|---|---|
| The fault checker's `is_ended_by_a_recovery` | Demanded, but it was **weaker than it need be**, and is [now strict](#the-fault-checker-made-strict). After any rollback it accepted that refusal for the rest of the run, even for a stream that was opened after the recovery. The stories in `ended_streams.rs` do check that such streams go on |
| The checker's `recover --failover` | Demanded, since that is the manual's step. Its runs no longer try whether a plain `recover` notices a failover |
| `allow_stops` in the seeds | Looser by one case, and rightly: a node may stop once it has lost both its witness and its birth, and must name that witness. `store/witness.rs` had that rule before. The seed is kept |
| `stall_a_takeover` | As strict. The set-up keeps a read of the roster from being on its way, and no assertion changed |
| `a_repair_makes_a_lost_merge_of_runs_again` | Stricter for a fix, which must now pass eight seeds and not one. It is still an expected failure |
| `a_stored_pruned_tree_…` | Demanded, and stricter: the tree must be due at the old time, and gone after as long again |
| `late_void_voids_tokens_and_backups` | Its new stream is demanded. It is also stricter, since the late write must now reach the store |
| The stories of stalls | All are new. That change altered no existing test |
| `an_orphan_waits_for_the_lag_…`, in the change for moves | As strict. It writes 20 batches and not 8, so that a replaced file exists to be put back |
| `a_backup_takes_a_tree_whose_pruning_…`, in the change for moves | As strict for its subject. It now lets a killed node's deletes land before the restore. Its `replica_lag` is 0, so nothing was promised of them |
| The format tests' `append_after_a_restore` | Demanded, and stricter: each old stream must give `conflict`, and resends must still pass |
| `mended_logs.rs`, `overlapping_recoveries_give_up_new_appends` | Demanded. An opening takes the place of an append, or the banks are chosen anew. The assertions stay |
| Four scripts that lost their `# Open` mark | Stricter: they must now pass, and their verdicts are the same |

### The fault checker, made strict

A rollback's record now says when the operator's `recover` had ended. Only a stream whose opening began before then may be refused as ended, and only after that rollback. A named stream's opening begins with the first call for its name that may have taken effect. The checker's own tests have histories on both sides of that line.

Two gaps remain:

- With `--auto-recover`, nothing in the record shows when a recovery ends. Such a run still accepts the refusal at any time after a rollback.
- The fault still runs only `recover --failover`. A plain `recover` suffices only if no node runs, and this fault keeps nodes running. It would need a second kind of rollback, which stops them all and holds them back.

### The last two edits

A third tester, a model that had written neither, read these.

| edit | verdict |
|---|---|
| The stricter fault checker, 330d9b9d | Stricter. The new excuse is the old one with a further condition, so no history passes that failed before. The rollback is now recorded later, but `end` and `noticed_by` are taken as before, and the checker gathers rollbacks before it judges. A run with one real failover passed. It is still lenient in one more case: if the rollback lost a name's first opening, the stream that the name gets after the recovery counts as old |
| Four seeds for `trees_that_have_just_fallen_idle_cost_no_node_much`, 4d6cd7c9 | Sound, and stricter for a fix. The old seed, the load and the bound stay, and the passing test that shares its code is unchanged. The test only says that one of eight tellings is over the bound, so it cannot show the cost growing |

## Two readings of new code

Neither found a fault.

- **`have_signed`.** It runs only after webpki has parsed the certificate, checked its dates, and refused it for being an authority's. The signature covers the raw signed part, and must be by a trusted key under the issuer's name. Name constraints on either side refuse it, and the host's name is checked afterwards. A certificate with an intermediate above it is still refused, which is safe.
- **A held path's tag.** Both clients join only the path whose tag the reply names, at the depth that it names. A stale or garbled tag gives the whole path. An error in confirming is either retried or gives the whole path.

## The placement, the owners and the cache

A tester, a model that had written none of them, read the changes to existing tests from 9c5a56b0 to f9ac0cff. Vouching and the cache changed no existing assertion.

| test | verdict |
|---|---|
| `a_writer_finishes_a_close_whose_node_has_died` | As strict. The wait comes before the close, and every assertion stays |
| The case of a full roster in `a_running_node_is_not_ready_…` | Demanded. Its proxy refused only the first key, which no longer stops a node. No test is left for a store that refuses the next key too |
| `stops/roster_passes_a_stores_limit_on_versions`, `stored/minio_drive_outages_lose_a_tree` | Stricter: they lost their `# Open` mark, and their verdicts are the same. The second passes by a refusal at the start, which it always allowed |
| `log/store_that_comes_back_full_holds_appends` | Sound. It lets an append that had its slot succeed, still demands the error within 30 s, and counts every acknowledged node |
| `test_the_tutorial_runs_and_its_sql_agrees` | Demanded, since the tutorial's third query was replaced. Its new output is checked against the paths. It is weaker in two ways: a build without SQL skips the whole tutorial, and `preceded_by` is no longer compared with DuckDB there |
| The cache is off in the other tests of Python, cargo and the scripts | As strict as before. But so only `test_disk_cache.py` and the benchmark's test run with the shipped default |
| `the_held_paths_stay_within_their_size`, `a_loose_rollout_stays_loose_…` | Moved, or an unused `mut` removed. The assertions are the same |
| `long_json_is_compressed_…` | It was new, and too lenient: it read any number of ZSTD frames. It now reads one |

## Checkpoints, cells and the last changes

A tester, a model that had written none of them, read the changes to existing tests from f9ac0cff to 2286a1fc, and those before that the last section leaves out. It ran nothing. No test was deleted.

### Weaker

| test | what is lost | the cure |
|---|---|---|
| The constant calm in `failures/fleets.rs` | It allows the totals that the build before was allowed, and now catches a rise of the calm load too. But **both stories of a return failed under the old measure, with 51 and 64 against 50, and this change made them pass.** A settled fleet makes about 230 requests a second fewer than the constant. So a return's bound of 50 for each takeover is really about 90, a lost third's 70 is 90, and the limping hosts' 10% is 39%. The old measure had that slack by luck, and the totals have not grown | Measure a settled calm, as the two stories with long logs do, and state the true bounds. The cost is now a known issue |
| `assert_agrees`, in the stories of SQL | It tries again after a retryable error, which the new story with faults needs. But the story without faults shares it, and used to fail on any error. Wrong rows still fail | Try again only in the story with faults |
| `Settings::tiny` with a checkpoint for four slots | No assertion changed. But the kept seeds tell other histories, so they may no longer meet the bugs that they were kept for. And a pass over many slots with no checkpoint is now rare outside `checkpoints.rs` | Let the seeds draw `checkpoint_slots` |

### The others

| test | verdict |
|---|---|
| `pen_in` | As strict. The first 50 attempts draw nothing and wait as before, and it still gives up after 100. It is set-up only |
| `forks_around_a_loss` | As strict. It loses the slot that has the batch, which its callers always assumed, and panics if there is none. The dice and the assertions stay |
| Stories that are told with cells too | Stricter. Each keeps its seeds with spans, and so do the four that are left to spans. The telling with cells has one seed, and some such tellings test nothing |
| `Object::includes`, and the audit's `files` | As strict. A tree of spans has no key under `runs/`, and the audit still counts the runs' files, once. It does not count checkpoints, so only `checkpoints.rs` would notice leaked ones |
| `a_path_ends_up_whole_in_merged_runs_…` | Slightly stricter: it forbids any key under `levels/` |
| `damaged_levels_in_the_copy_…` | As strict. With spans it damages the same key |
| The seeds' `damage_levels` and lost manifests | As strict. With spans they draw and do the same. No older kept seed lies in the range that has cells |
| `chaos`: losses and `is_harmless` | As strict with spans, where no repair names `/runs/`. With cells it excuses what it excuses under `levels/` |
| `chaos`: `Family::bound` | As strict. The old families keep 3 s for one kill and 5 s otherwise |
| `stored/minio_drive_outages_lose_a_tree` | Its code is the same. But it now ends at the refusal, and takes any exit at the start for one, so nothing runs outages on three drives. `a_cluster_on_minio_with_too_few_drives_can_only_move` checks the message, against a mock. Five drives or more have only `hide.py` |
| `recovery/backup_after_one_stores_failover_is_short` | As strict. Its demand stays, the bug needs unmerged slots, and a compact node still runs after the failover. It was not run again on a build with that bug. Other scripts keep both roles |
| The two stories of the roster's lost keys | Stricter: they must now pass, with the same bodies |
| `scripts/test` without its stage for SQL | As strict. That crate is now in the workspace, whose tests, lints and formatting cover it |
| The scans in `tables.rs` of SQL, the kit of `cells`, helpers made public | They follow new fields and signatures. The demands are the same |

### Three edits during the last test run

| edit | verdict |
|---|---|
| The story of an unread parent, 6cbda110 | As strict. The old story could fail on a right answer. Every assertion and seed stays. While the roster is held, the check that the child has not moved can hardly fail, and the new check 5 s later makes up for that. Its twin is new |
| `Cluster.stop` in the rig, af108752 | As strict. It waits for more, within the same 30 s, and no verdict depends on it |
| `test_every_command_names_options_and_files_that_exist`, 96f0fbb8 | As strict. It cuts a here-document's marker off, which the shell never passes on, and still checks the command before it |

## Two stories of damage, told with cells

**Weaker than with spans,** whose tellings are unchanged. With cells, `the_levels_go_on_without_any_one_file_…` and
`branches_of_a_trunk_that_is_unreadable_…` run `verify --repair` where spans must heal by themselves. That gap is a known issue. Close it,
and delete `has_cells` from both, before cells become the default.

## Trunks, slow owners, spread scans and cells

Another tester, also a model, read these entries against their diffs, up to e8c7b9df. It broke no guard to see a test fail. It did not read the
changes to `cell_jobs.rs`, to the snapshot in `crates/sql/tests`, or to the test of chaos.

| tests | verdict |
|---|---|
| The forged page, in a copy's body | As strict for copies. It no longer forges a page that is no copy, if all its pages are copies |
| The bounds of `fleets.rs` | Stricter. The restated bounds of the rolling restart and the cold start were worked out again, and agree. The two stories of long logs measured their calm before too, and one bound fell from 70 to 40. But their logs are aged for 56 s on the store that is like S3, where it was 80 s |
| `a_logs_collector_leaves_many_partitions_…` | Demanded. Nothing now spares the moved partitions of writers that have long been silent |
| `queries/sql.rs` | Stricter: errors fail it, and `seq`, times and totals are compared |
| `a_helper_that_dies_pauses_or_is_cut_off_…`, which is not listed | As strict. It asks until its trap has sprung |
| `queries_at_once_share_the_open_files`, which is not listed | **Weaker.** It read the shared file twice through the cache. It now reads it once by itself, so it would not notice a reader that moves the shared position |
| The manifest's growth with a tree's age | **Weaker,** as listed. Bytes for each file cannot grow, so nothing bounds the manifest's size. It is a known issue |
| The swaps of six builders, and a small tree's swaps | **Weaker,** as listed. The first bound now grows with the files that the engine chooses to write |
| `verify_repairs_any_damaged_or_lost_file_…` | **Weaker,** as listed, in how much is made again. It picks from all files at random, so the spine is no longer sure to be hit |
| The keys that a path reads | **Weaker,** as listed. Nothing bounds the bytes of keys that are read from pages of short chains |
| `a_backlog_is_shared_among_the_builders_…` | **Weaker** than its entry says. The old story also allowed only a quarter more copies than were kept. The new one does not bound the work that is done twice |
| `was_published`, in the stories of repairs | **Weaker.** Any read of the file by the compact node counts as a merge. A search for orphans that read it and deleted it would pass |
| The seeds | The first hundred now run with cells, which is more than the 70 before. But the seeds in `failed-seeds.txt` no longer replay their faults |
| `restart_beside_damage_stops_the_levels` | **Weaker.** It asked that the middle level grow. Windows alone now satisfy it, so merges may stand still |
| The others of "Cells as the default" that were read | As strict, or demanded. The two stories that asked for a repair are as strict as with spans again |

## Old spans, the archive and the deleted builder

Another tester, a model that had written none of them, read the changes to existing tests from e8c7b9df to the deletion of the spans' builder. It ran none of them.

| tests | verdict |
|---|---|
| `a_swap_that_loses_to_others_in_the_copy_…` | Demanded, since the levels have no seals. A partition's lost file still fails it. But it now also restarts every node before the audit, which its entry leaves out. So the nodes that lived through the rollback are no longer audited |
| The buckets' `found.spans > 0` | **Weaker,** as listed. `verify` no longer finds an old span that is wrong and has a fitting checksum. Queries still check its ids, but not its events |
| `a_tiny_tree_only_begins_its_levels…` | Looser by one swap than a bound that was an hour old, and could not hold. In 0.9.0 the tiny tree had exactly two, and now has at most two |
| `head_of` | As strict. It only picks the bytes to damage |
| `the_status_of_a_tree_shows_every_file_…` | As strict. Only its set-up changed |
| `runs_of_which_a_dead_owner_…`, the stories of `spread.rs` | As strict. Their trees are now large enough for what they assert |
| `merged_trunk` in `repairs.rs`, which is not listed | Its five users' assertions stay. But their tables now have the shipped sizes, so those repairs meet only small files of the spine |
| `v1.rs`, `v2.rs`, `v11_cells.rs`, `abandoned.rs`, the seeds' plans and the stories that set sizes of spans | As strict. The plans make the same draws in the same order |
| The unit tests of `levels`, and the two of anchors | Rightly deleted with their code. The other tests of ancestries still meet anchors, which they choose themselves |
| `many_lookups_in_one_file_take_a_read_for_each_group_of_pages` | Rightly deleted. It demanded reading by groups, which only the builder used |
| `stored/slow_twin_of_a_slot_hides_a_failover`, an earlier change | As strict. Its writers send a batch again until the failover, and every acknowledged node is still counted |

## The last stories with cells

Another tester, a model that had written none of them, read these against their diffs, up to 19b8bf31. It ran only the agent's tests, and the scripts of many kinds and of the paused node.

| test | verdict |
|---|---|
| `a_run_that_a_merge_finds_lost_or_damaged_is_made_again` | As strict. Only the search for a victim changed, and a seed that had one draws as before |
| `the_last_nodes_of_a_path_cost_…` | **Weaker in one case,** as listed: the bound that failed was replaced. A range may now cost over a third where its cells have over 23% of the path. The last nodes keep their bound, and all the other ranges are now checked, where one was. The new bound on their mean then failed too, and was **eased again**. Its author says that the test still fails with about one draw in six, so any change of timing may break it |
| `a_helper_that_dies_pauses_or_is_cut_off_…` | As strict in its checks, and its trap must still spring. But no helper now comes back at its old address, and a paused one is killed before the next question. So a scan no longer meets a helper on probation here |
| `aged_tree` | Stricter. It counted reads of spans, of which there were none, and now counts those of the runs. Its bounds stay. But the engine's `FEW_FILES` fell from 48 to 16 in the same commit, so this test is no independent check of that number |
| `a_backlog_is_shared_…` | Stricter. It again bounds the work that is done twice, as far as that is uploaded |
| `was_published` | Stricter. A file must be stored or have been in a manifest. A lost or leaked file that is still stored would count, but the stories first wait for the collection |
| `queries_at_once_share_the_open_files` | As strict as it first was. Both handles are read to the end and checked |
| `restart_beside_damage_stops_the_levels` | It has its 60 s again. It is still **weaker** than in 0.9.0, since windows satisfy it. Only the new story demands that merged runs grow |
| `queries/many_kinds_path_queries_memory` | Its mark as open was weaker, and has gone. It is now stricter, with the same limit. It checks no answer, as before. One run at a load of 60 took 110 MiB, where 320 are allowed |
| `a_torn_last_record_is_dropped_…`, `any_lost_file_stops_an_agent_…` | Demanded, and stricter. A cut record that a wait had confirmed must now stop the agent, and every cut of an unconfirmed one is still tried |
| `busy_logs`, `a_swap_that_loses_…` and `a_logs_collector_leaves_…`, restored | The easing of the first two is taken out, and the third has a story with silent writers again. They were not compared with their first versions |
| `recovery/paused_old_node_outlives_the_upgrade` | Stricter. It lost its mark as open, and passes with the real 0.9.0 |
| The new tests of heirs, of lagging owners and of writers that spread | They change no existing assertion. The two that draw at random fail by chance less than once in 100 million runs |

## The last two entries

The model that made [the last check](promises-of-0.10.0.md) read these against their diffs, up to 09a9bebf. It ran neither.

| test | verdict |
|---|---|
| `an_owner_that_was_relieved_gets_only_as_much_back_…` | As strict in its phases and its three assertions, and it replaced no test that ran. But **it does not show the patch's case.** That had bursts of up to 0.4 s, which the rule counts as keeping up. The new fault is steady, and was chosen to fit the rule. So an owner that stalls in bursts can still get all its shares back, and nothing tests that |
| `load/thirty_billion_nodes` | Stricter, since a miss of 5 s now fails it. Nobody has run the script on this release |
