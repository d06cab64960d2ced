"""Each night's run begins at a new root, with the same event. Its `export --since` is imported into a copy. The import takes
the new root for the last night's, ends with 0, and hangs the new run from the old one for good.

Promise I8, and docs/reference/cli.md#importing-again: "the target keeps the source's shape. So the file of an `export --since` can be
imported after the exports before it."
Cause: `Origins::pair` in crates/cli/src/import/target/origins.rs knows a file's source only by ids that both have. A later
export shares none with the records unless it names an old parent, so its root is matched by its looks.
Right: the copy gets the source's shape. The control imports whole exports.
"""

from rig_exports import *

mirror, codes = Mirror(), []
for ending in (("pass", ""), ("crash", "lost write"), ("crash", "lost write")):
    mirror.add(mirror.add(None, ("log", "boot")), ending)
    codes.append(mirror.carry_over())
mirror.judge(codes)
