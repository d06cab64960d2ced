"""A tree gains a node with a key that an older node has too, as when a run is tried again. The import of its
`export --since` is refused, since "saved nodes never change".

Promise I8, and docs/reference/cli.md#importing-again: "An export may have nodes that share a key", and "the file of an
`export --since` can be imported after the exports before it."
Cause: the key is unique within the later file, so the import takes that node for the saved one. The records show that the
saved one has another id in the same source.
Right: the copy gets the source's shape. The control imports whole exports.
"""

from rig_exports import *

mirror, codes = Mirror(), []
root = mirror.add(None, ("log", "boot"))
for ending in (("crash", "lost write"), ("pass", "")):
    mirror.add(root, ending, key="seed-7")
    codes.append(mirror.carry_over())
mirror.judge(codes)
