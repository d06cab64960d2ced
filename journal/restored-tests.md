# Loosened tests, made strict again

Up to 0.8.0, tests were [loosened or deleted](changed-tests.md), several after they had failed. A developer, a model that had made none of those changes, put the old demands back and ran them.
This entry leaves out the seeds' excuses and audit, policies, copies that need `recover`, slow keys, `causes` and `chaos`, which others took.

No restored test lost an acknowledged node, and the product was not changed. "Open" means a test that is expected to fail, with a row in the [known issues](../docs/reference/known-issues.md).

## Answers

| test | what became of it |
|---|---|
| `test_paths_share_the_read_only_memory_of_their_trunk` | It was back, with its fix, before 0.8.0. Nine ways to write through NumPy, pandas, Polars and DLPack changed no later answer. `test_no_write_into_an_answer_changes_a_later_one` now tries three |
| Python's 13 cases of an `os._exit` that was taken before the import | Already back in `test_notes.py`, and they must pass |
| `test_known_issues.py` | Already back. Its cases are now fixed, or expected to fail in `test_limits.py` |
| `nodes_that_a_stream_has_in_another_order_…` | Already changed by 8a0226b8: the file of another shape is refused, and no longer dropped with status 0. 0.7.0 saved it beside the first, which today's rule on keys forbids |
| `newest_is_not_the_commit_that_came_last` | **Open,** as the story `newest_is_the_commit_that_came_last`. [No fix exists](bugs/newest-of-overlapping-appends.md) |
| `csv_cut_in_its_last_cell_is_imported` | **Open,** and back unchanged. [No fix exists](bugs/cut-csv-row-becomes-a-root.md) but to refuse sound files |
| `json_lines_of_a_path_are_misread` | **Open** with Polars' defaults, and the advice must still work. [No file cures it](bugs/json-lines-of-a-path-are-misread.md) |
| Six scripts that imported into an old release's tree | Back, with the same code, and run on builds of those releases. Four are **open**, since a key that 0.4.0 misread is added again. A fifth is open for its status alone: it adds nothing, but ends with 0 for one of eight files. The one for 0.5.0 passes. With 0.7.0 or 0.8.0 as the first importer, none adds a node. `import_doubles_a_key_that_was_misread` shows the defect with no old build |
| `nor_does_a_failover_that_loses_only_the_withdrawal` | Already fixed. The old timing must pass, as `a_lost_withdrawal_is_noticed_although_the_keeper_writes_on` |
| The bytes of a descriptor of format 8 | It compares the whole descriptor, with the pruning that was given up |

0.4.0 saved `1.5e-20` as the key `0`, and `"b "` as `b`. Such a tree is the same as one whose file really had those keys, and to which the other key is new. So only the old reader could refuse the file, and it would refuse sound ones too.

## Seeds

The "five, and then four" seeds that moved to those that must pass are five: two readers listed the same move.

A seed's history changes with the engine, but its plan and settings do not. `retell_seed` adds a few milliseconds to the network's delay, which gives the same plan another history. These are 12 such timings, with the limit of 90 s.

| seed | failures | what became of it |
|---|---|---|
| 1000000811691 | 5 | **Open** with 90 s again: `a_small_node_on_a_very_slow_link_…` |
| 1000000811520 | 5 | **Open** with 90 s again: `commits_that_fill_a_very_slow_link_…` |
| 1000000810447 | 9 | **Open.** It was expected to fail in one timing, with words that only 7 of 12 give |
| 1500400002318 | 5 | **Open,** and no longer ignored. The story `a_surge_on_a_very_slow_link_…` needs no fault: 48 s of bytes take 120 to 350 s |
| 3250400012244 | 2 of 3 | **Open,** as the story `many_tiny_files_…`. 760, 3,700 and 7,300 files take 22, 90 and 175 s |
| 2000007011533 | 0 | **Open:** [a slot that is put back stays](bugs/put-back-slot-stays.md) |
| 2000007001702 | 0 | **Open:** [an idle tree lacks its levels](bugs/idle-tree-lacks-its-levels.md) |
| 3000007002531 | 0 | A commit that lands past a copy's end is the case of `a_late_slot_leaves_a_sound_copy_readable` |
| 3000007018318 | 0 | **Neither shown nor shown to be fixed.** It was never traced, and the logs whose fence it missed have been replaced. [One way to that result](bugs/fence-in-a-strays-place-is-collected.md) has a story |

Each of the first four now tries up to 40 timings and ends at the first late one, so it hardly ever passes by chance.

Their test with 180 s was chance too: 1000000811691 failed it in 3 of 16 timings. It now takes timings until one ends, for all four seeds, and fails on any broken promise but lateness. So it no longer demands 180 s of the first timing. The limit that counts is the 90 s above.

My first story of the surge had one ingest node and a quick store, and passed in 70 s. It failed once it had the seed's seven nodes and trips of up to 150 ms.

## Bounds and set-ups

| test | what became of it |
|---|---|
| `forwarded_batches_that_need_the_link_…` | Already **open** with 90 s, over 200 tellings |
| `batches_of_many_nodes_…` | [**Open** twice](bugs/abandoned-calls-fill-an-owners-link.md): with abandoned calls that go on, and on the old link |
| `what_a_restart_costs_…` | Already **open** with all ingest nodes' requests, as `trees_that_have_just_fallen_idle_…` |
| `a_path_reads_the_keys_…` | It compares single readings again, which held in 64 trees. Its reads' timing was already that of 0.7.0. **Still looser:** a short span may give all its keys, and one condition of the set-up need hold in only one tree of four. Both depend on a tree's random shape. The second failed in one of the 64 |
| `an_owner_among_many_…` | Each telling has the limit of 700 calls again. They make 679 to 685 |
| `a_cold_query_reports_no_more_…` | A second test asks before a merge, and passes. The least bytes apply only once the owner is dead, since a live one sends the events |
| `all_compact_nodes_build_…` | **Open.** One node builds where three did. The lag holds |
| `copied_of_one_window` | It reads each file while that exists, and counts them all. Repeated copies were 1 and 3%, and may be 25% |
| `appends_and_lag_are_counted_…` | [**Open** for a light tree](bugs/light-trees-lag-is-not-shown.md). Another story demands that a running node shows a stuck merge, and passes |
| `a_lone_peer…` | It demands all eight suspensions, and passes. Some nodes had been idle, and never met the fault. That all eight are still out after 48 s is [**open**](bugs/suspended-owners-return-too-soon.md) |
| The trap in `late_writes` | A variant holds every listing, and passes |
| `exercise` | Unchanged. Its old demand fails by chance there, and was already **open** as `stored/resting_log_is_collected_late`, which aims at that moment |
| Trees with one partition | The HTTP tests' already had eight. So do now three more of Python's and two of the Rust client's, and a new test imports below parents in other partitions. All pass. The demo's tree and those of most imports keep the default |
| `idle_connections_make_way_…`; the poll of `uploads_and_idle_connections_together…` | [Already restored](chance-failures.md). By reading, the poll is as strict as it first was. The first workload is back, but for the order among connections that have asked, which the other test has |

## The shipped `--replica-lag`

Odd seeds from 4,000,000,000,000 have it, as do stories in `overtaken`, `lost_manifests` and `careful_recoveries`, and five scripts. The other scripts have 12 s, since with 900 s nothing is collected while they run.
`SHIPPED_LAG=1` now gives the rig's nodes the default. CI does not set it.

One run of `stored/`, `log/`, `recovery/` and `retention/` with it, on a803c6be, gave 177 passes, 25 expected failures, 8 skips and 21 failures. None showed a defect:

- 19 wait for a delete or a collection, which is not due for 15 minutes. So they never reached their cases.
- One asserts that the lag is 12 s.
- `single_tree_restore_leaves_stale_caches` finds its "lost" node, which I first took for a stale cache. But a new query node finds it too, and `recover` sees no gap: the log has not been collected, and still holds it.
