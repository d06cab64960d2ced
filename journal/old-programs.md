# Code for old programs, and where the fault model ends

## The problem

Some code served only programs that nobody should still run, and its scripts needed builds of five old releases, so CI never ran them. Old *data* is another matter: it must open for ever. The rule is now that readers of old data stay, with a fixture, and that code for old programs goes.

## What went

| deleted | what it did | what takes its place |
|---|---|---|
| `end_earlier_node` | Lowered or re-encoded each old witness, so that a paused old node would exit when it woke | The upgrade step: every old process must have ended. This is a real loss of protection. But it never covered a node that had had no request, nor one of a release before 0.8.0, and it wrote to objects that other nodes own |
| The node's own loop of waiting for an old roster | Nearly the same as the commands' refusal | One check, `abandoned_roster`. For a node its error is retryable, so the server's wait for the store does the waiting |
| `Settings::short_key_rows` | Wrote 0.4.0's rows of keys, for tests | The buckets `short-keys-*`, written just before the switch went |
| Hints about nodes of 0.3.0 in both clients | | The checks themselves stay, since another server can give the same reply |
| Eight scripts | Six ran two releases at once, one compared rates with 0.3.0, and one tested only what 0.8.0 does | `nodes_and_commands_refuse_to_write_until_an_earlier_release_has_stopped` and `only_a_node_locks_that_release_out`, which run in CI |

A node of 0.9.0 stops only for a lost write, a damaged witness or a twin at its address. Nothing that a current cluster needs gives it one of those, so no fix was found that does not serve old programs alone.
The cause was in the current program too: a node that could not read the roster went on with the last that it knew. It now stops if that roster is sound and of a later format, so the next upgrade needs no such code. Three paused nodes exited within 0.7 s of waking beside such a roster. Without the change all were still ready after 20 s.
Between its waking and that read, it can still answer `corrupt`.

`upgrades_under_load` lost its rolling upgrades between old releases, and now goes from 0.9.0.

One check was lost: that a short row of a key which 2,000 blocks have costs at most 50 reads. The answers from such rows are still tested, and so is the bound for today's rows.

## What stayed

- **The 6.4 s look at an old roster.** I wanted to refuse whenever that roster names a coordinator. But a cluster that was killed leaves the same bytes as one that runs, and only a second read tells them apart.
- **`origin` as an option.** Its comment blamed 0.4.0, but it is also null for a damaged descriptor.
- **Witnesses of version 9.** 0.9.0's upgrade wrote them, so they are stored data.
- **Scripts in which an old release only writes the data.** They test readers.

## A bucket of format 10

No fixture had format 9 or 10, and the next format was about to be written. [This script](old-programs/write_format_10.py) had the released 0.9.0 write `v10-release`. It repeats the project of `v8-release`, so the same tests read both. It adds levels, named streams, a token, a fixed bug and a backup from before a pruning.

My first deep tree was one path in batches of 500, and got no levels at all: a path that stays long in its blocks needs no copy. Twenty interleaved paths gave 330 spans.

## Limits are not bugs

Nine rows of the known issues could never be fixed. In most, a sound case and a faulty one give the same bytes. As bugs they invited patches that could only move a guess. They are now in [the limits](../docs/reference/limits.md), each with its reason, and their scripts have the mark `Limit`.

`newest_is_the_commit_that_came_last` went, because it demanded the opposite of what the API's page says. `appends_that_overlap_have_one_order_and_a_later_one_is_newer` tests that rule.

The [fault model](../docs/internals/promises.md#where-the-fault-model-ends) is closed at the same time. By one count, over 7,000 of the engine's 65,000 lines served a store that loses confirmed writes.
