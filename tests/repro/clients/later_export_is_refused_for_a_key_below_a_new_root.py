"""Each night's run begins at a root with its own seed, and has a node with the key `elected`. The second night's
`export --since` is refused, and so is each later one.

Promise, docs/reference/cli.md#importing-again: an export's nodes may share a key, and "the file of an `export --since` can be imported
after the exports before it."
Cause: `is_left_out` in crates/cli/src/import/target/overlap.rs excuses only the keys of sources that share an id with the
file. A file that has only new roots shares none, and is then recorded as another source.
Right: the copy gets the source's shape, or the manual names this limit. The control imports whole exports.
"""

from rig_exports import *

mirror, codes = Mirror(), []
for seed in range(3):
    mirror.add(mirror.add(None, ("log", f"seed {seed}")), ("log", "leader"), key="elected")
    codes.append(mirror.carry_over())
mirror.judge(codes)
