# `verify` called a sound tree of 0.3.0 damaged

**Found by** the tester of the write path, a model.

**It showed** after an upgrade, on a path of 10,000 nodes with events of 30 KB: "copies are missing", and exit code 1.

**The cause.** 0.3.0 left a hole in an upper level for a span of over 16 MiB. 0.4.0 lists the parts' copies instead, and its `verify` judged every hole by that rule.

**The fix.** A hole of format 3 names no job, also after a merge, so `verify` can tell it and judges it by the rule of its own builder. A hole of that format whose parts
are small is still a flaw. It costs nothing, and queries read the level below there as before.

**Tests.** `a_hole_that_format_3_left_for_a_large_span_is_no_flaw` fails without the fix. `verify_calls_upgraded_tree_damaged` passes.
