"""A tree that `copy-paths` fills and its restored copy are each backed up for the first time to one empty prefix, at the same time.

Promise: deploying.md, Backup: "Of runs that overlap, even of a tree and its restored copy, one commits and the others exit with 75."
Cause: crates/engine/admin/src/backup/save.rs. With no snapshot to write again, nothing decided between the runs before both had committed their records.
Expected: one run exits with 0, and so does the next backup of its tree.
--control gives the restored copy a plain append in place of a copy.
"""

from rig_backup import *

trees = Twins(has_copied_again="--control" not in sys.argv)
runs = [HeldBackup(trees, prefix, "s3://backups/empty", at="/to/snapshot") for prefix in (OLD, NEW)]
codes = [backup.end() for backup in runs]
assert codes == [0, 75], codes

trees.append()
code, said = run(*trees.words("backup", "to", OLD, "s3://backups/empty"))
verdict(code != 0, f"the next backup of the tree that won exits with {code}: {said}")
