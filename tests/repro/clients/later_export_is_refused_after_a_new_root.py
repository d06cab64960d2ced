"""One night a tree gains only a new root. The next `export --since` has children of both roots. Its import is refused with
"first import the exports that came before", though all of them are imported.

Promise I8, and docs/reference/cli.md#importing-again: "the file of an `export --since` can be imported after the exports before it."
Cause: an export that names no old parent is recorded as another source. `recorded_paths` in
crates/cli/src/import/target/ancestors.rs needs all the parents in the records of one source.
Right: the copy gets the source's shape. The control imports whole exports.
"""

from rig_exports import *

mirror, codes, roots = Mirror(), [], []
for seed in "12":
    roots.append(mirror.add(None, ("seed", seed), key=f"seed-{seed}"))
    codes.append(mirror.carry_over())
for root in roots:
    mirror.add(root, ("log", "step"))
mirror.judge([*codes, mirror.carry_over()])
