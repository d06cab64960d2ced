# What remains of live pruning

    git apply --3way journal/live-pruning/core.patch
    cargo test --workspace --no-default-features --test stories_retention passes::

Paths are under `crates/engine`. Begin with `admin/src/retention/passes/mod.rs`. No route leads to `Node::set_age_limit`, `try_age_limit` or `passes` in `node/src/node/passes.rs`.

## Before a user may reach it

1. **Routes, clients, the command and the manual.** `PUT /policy` with `older_than_s`, the dry run, and the state in a tree's description. Refuse an age of 0. Add the audit line of the request, the alert, `CHANGELOG.md`, `formats.md` and a fixture.
2. **One policy.** `Life::passes.rule` and `Life::policy` are apart. Setting either must clear the other, and `--forever` and `--resume` must see both. Until then an idle policy waits behind a rule. A withdrawal after the seal must answer `conflict`, as today's does.
3. **Bugs.** Those of a kind that is kept whole stay right, though no story has a stored table. For other kinds, `query/src/triage/kept.rs` knows only of `Life::pruned`, so their counts just fall, and stored tables name removed nodes. Either store their findings or answer `removed`. Causes draw their controls from a biased sample after a pass, and must refuse.
4. **Other readers of `Life::pruned`:** `query/src/query/{describe,meanings}.rs` and `ingest/src/ingest/named.rs`. `Tree::kept_kinds` covers both sorts of pruning.
5. **`verify` and `recover` during a removal** may meet a condemned child whose parent is gone, and take that for damage. Both must refuse while `is_removing`. A recovery also changes the series, after which a removal's jobs fail for ever, and hold up archiving and then appends. So does an order that lands in an older copy of the store than its verdict. A job should then drop the order.
6. **Backups** of such a tree are refused in `admin/src/backup/save.rs`. They must copy `trees/ID/marks`, wait while `is_removing`, and not take the earlier backup's archived runs for the tree's. Without its marks a restored tree refuses all old nodes.
7. **Lost marks** make old nodes `unavailable` until the next verdict, or for good during a removal. `verify` does not look at them.
8. **Scans that are spread** take each helper's own verdict, so for a few seconds their parts may differ. The leader should send its verdict's turn. Lookups of keys list condemned nodes until those are removed. Neither has a story, and nor has SQL.
9. **The check by somebody else,** on real processes, and the run of ten passes under the main job's load.

## Before it is fast enough

| what | where | a way |
|---|---|---|
| **Each pass builds all levels again,** so the p99 of paths will miss its target | `passes/removal.rs` | Keep the young runs and the spine, and drop dead rows at the spine's merges. `verify` must then allow rows and pages of removed nodes |
| Thinned blocks lose their labels, so kept paths change their cells | `ingest/src/compact/thinning.rs` | Keep them. The levels' runs could then stay until they are mostly dead |
| All archived runs return to the manifest. The order is made again whenever the archive changes meanwhile, which a busy partition may do for ever | `passes/removal.rs` | Build the new archive beside the old one, or close it into volumes |
| The second marking reads all that the first did | `passes/marks.rs` | Read only the old runs and the slots since the first snapshot |
| An idle tree is marked again at each note | `passes/ages.rs` | Skip a note whose ends are the last one's |
| Pages of marks take 18 bytes a range | `base/src/format/passes.rs` | Store differences |

## Smaller gaps

- `bugs --new-since` and `--fail-on new` within one tree are not begun.
- A tree's greatest depth may be that of a removed node.
- A tree with a table of kinds, or from an earlier release, is refused. Only the log says so. Kinds that move to the table during a pass keep counts that are too high.
- A tree that has had a rule cannot be pruned once it is closed.
- The seeds' workload has no passes, and no story has a store that goes back during one, or a tree that gains a partition. Two rules have [no story](../live-pruning.md#the-patchs-stories).
- In a partition that has had a removal, a block that a link names and that is absent gives `unavailable`, and no longer `corrupt`.
- The new guards are not in `scripts/guards/noticed-by.txt`.
