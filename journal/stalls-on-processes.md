# Stalls, moves and bad listings on real processes

[A stall ends no log](stalls-end-no-log.md), [a move starts no job](a-move-starts-no-job.md) and the checks of listings had run only in the simulation. A tester, a model that wrote none of them, read the first and aimed faults at all three.
The program was a release build of 9c5a56b0, on 32 cores at a load of 50 to 70. Each case ran once.

## What broke

All three are in `log/writer/stalls.rs`, and are new since 0.9.0.

| case | result | how it was found | now |
|---|---|---|---|
| A tree is dropped while a check of its piece waits out a stall, and another tree's slot is still held | An append to the sound tree got the **final** error "there is no tree named other". That ends a writer, and shows it another tree's name | An attempt includes its wait for the store, so any answer came "after the deadline", and was kept as the stall's error for all callers | Only a retryable error can be a stall's. `a_stalled_owner_gives_no_tree_the_final_error_of_another` |
| The store comes back full | Each append hung for 28 s and named no cause, until there was room. 0.9.0 named it after 7 s | [A reader's suspicion](checks-of-0.10.0.md#four-late-changes-to-the-engine-only-read) | A store that says that it is full has not stalled. `log/store_that_comes_back_full_holds_appends` |
| The store comes back with 5.5 s for each request | Nothing was saved in 71 s. 0.9.0 saved the append after 66 s | The same suspicion, with [waiting_check.py](stalls-on-processes/waiting_check.py) | The probe has time for two requests that each meet their deadline, and the script's append is saved after 29 s. `a_check_that_has_met_a_stall_passes_on_a_store_that_stays_slow` |

The first needs a moment of about 10 ms, between the check's answer and the next probe. The story's first version met it with one seed of 60. It now lets each probe fail that began in the stall, and has 32 seeds.

## What held

[trial.py](stalls-on-processes/trial.py) injects the faults, while `rootline chaos` records every call and checks it against the promises. There are three owners.

| faults | calls | result |
|---|---|---|
| The store is frozen for 25 s, refuses all for 16 s, takes 8 s a request for 12 s, lands its writes late for 12 s, and is killed for 15 s | 20,514 | All promises held. The longest wait was at most 4 s longer than its stall. Three logs were fenced; see below |
| An owner is killed in a stall, another is paused as it ends, and a third gets SIGTERM while all replies are lost | 13,739 | All held. That SIGTERM took 15 s |
| Three times: an owner is killed, then the compact node, and the heir is paused and killed | 18,521 | All held. The longest wait was 5.4 s |
| `--faults kills --pruned 1`, 44 faults | 22,868 | All held. The merges and levels caught up, and no garbage stayed, so no move left work behind |
| `--faults rollbacks,long`, with one failover and one long cut | 12,751 | All held |
| A stall, and then a full store for 30 s | 2,352 | All held |
| Under running nodes, listings come backwards, rotated, without their prefix and without their start. An owner is killed each time | 3,589 | All held. Appends waited for up to 47 s, while and after the prefix was ignored. The proxy was then answering nothing, probably from the size of those listings |
| [Names that sort around a slash](stalls-on-processes/names_on_minio.py), on MinIO with four drives, through a backup and a restore | | No listing was refused, and no tree or stream was left out |

The two runs behind the proxy had first had the others' load, which that proxy cannot carry: appends waited before any fault. No answer was wrong, but the run with bad listings **broke `resumes`**, since its nodes could not start and its faults outlasted the load. The rows above are second runs, with about a fifth of the calls.

## The other suspicions

| suspicion | finding |
|---|---|
| One tree's failed recheck ends the log of all | True in the simulation. The other tree's append was saved within a second of the stall's end, so it stays. `a_descriptor_that_is_damaged_in_a_stall_costs_other_trees_no_append` |
| A late record does not look for parents | Not tried. It needs a copy that is not of one moment |
| A late write has longer to land in an older copy | Not tried. It is a stated limit |

## Not traced

In the first run, three logs were fenced by other nodes as the slow stall and the late writes ended. No member was suspended. The checker was growing, closing and dropping trees meanwhile.
My guess was `ask_to_release`, which waits only 2 s for an owner once the roster is no longer renewed and that owner has not been heard. But a story that grew a tree as the store stalled showed a fence with about one seed in 24, and one that dropped a tree with one in 16. Neither was kept.

`stored/two_repairs_undo_each_other` missed its 30 s in both runs after these fixes, with a development build at a load of over 120. In the second, one repair had ended with a sound tree. No build without the fixes was run beside it.
