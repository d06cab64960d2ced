# Marks through copies took wrong times

**Found** by a model that tested the [new time of a fix](idle-agent-or-copy-moves-the-time-of-a-fix.md) on real processes.

| how it showed | cause | fix |
|---|---|---|
| A mark through a foreign import that lacked the bug hid a return | Foreign ids were skipped only if the tree had the bug | `time_of_fix` decides once which ids to skip, for both cases |
| So did a mark through the import of Python's `export()`, or of `search -o` | An import recorded only nodes whose file names their tree | Any other node with a tree's id is foreign. So are those past the most ranges that a record holds |
| A mark through a copy went back to the first of two fixes, if the bug had changed its signature between them | The time so far was the least of all signatures' times | It is the least among the fixes that none overrules, by the verdict's own rule |

**Other options.** Going by `replaces` alone is shorter. But a fix of one part also replaces the mark on the whole, and would then hide the other part's return.
Edge lists could count as foreign too. They are how many campaigns arrive, though, and a second fix of a bug would then never get a time of its own.

**Cost.** No request is added. A campaign that comes as a file with a tree's ids gives a fix only its first time.

**What is left.** This script in `tests/repro/triage` is open:

- `mark_through_an_edge_list_hides_a_return`: nothing tells an old edge list from a new one.

Three more were fixed later: [one of imports](import-moved-a-fix-under-a-former-signature.md), and [two of prunings](pruning-made-false-returns.md).

**Tests.** `gate::a_foreign_import_gives_a_fix_its_first_time_and_never_a_later_one`, `gate::a_mark_through_a_copy_keeps_the_time_of_the_fix_that_stands`, and the command line's `a_copy_of_a_fixed_bugs_crash_is_no_return_unless_its_tree_is_unknown`. `gate::a_mark_through_a_copy_takes_no_time_from_the_fix_of_one_part` guards against the shorter option. No test has an import with too many ranges.
