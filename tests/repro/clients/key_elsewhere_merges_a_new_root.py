"""A later export has a new root without keys, and a child of an old node with a key below another root. The import takes the
new root for last night's, ends with 0, and hangs the new run from the old one for good.

Promise, docs/reference/cli.md#importing-again: "the target keeps the source's shape." docs/reference/limits.md excepts only roots that "have the
same key in or below them", and these two have none.
Cause: `share_a_key` in crates/cli/src/import/target/overlap.rs looks at the whole file and its ancestors, and not at one root.
Right: the copy gets the source's shape. The control imports whole exports.
"""

from rig_exports import *

mirror = Mirror()
snapshot = mirror.add(None, ("log", "snapshot"), key="warm")
codes = [mirror.carry_over()]
mirror.add(mirror.add(None, ("log", "boot")), ("pass", ""))
codes.append(mirror.carry_over())
mirror.add(snapshot, ("pass", ""))
mirror.add(mirror.add(None, ("log", "boot")), ("crash", "lost write"))
codes.append(mirror.carry_over())
mirror.judge(codes)
