"""Two backups of a tree with records of copies overlap. The first stalls just before it commits the records, until the second has come as far.

Promise: deploying.md, Backup: "Of runs that overlap, even of a tree and its restored copy, one commits and the others exit with 75."
Cause: crates/engine/admin/src/backup/records.rs. The second run has stopped the first at the tree's record, and the first then stops it at the records'.
Expected: a run exits with 0, and the backup can be restored. That holds too if the second run is of the restored copy.
--control lets the first run end before the second begins.
"""

from rig_backup import *

failures, backups = [], "s3://backups"
for second in (OLD, NEW):
    trees, runs = Twins(has_copied_again=True), []
    for prefix in (OLD, second):
        runs.append(HeldBackup(trees, prefix, backups, at="/to--rootline-copies/snapshot"))
        if "--control" in sys.argv:
            runs[-1].end()
            break
    for backup in runs:
        backup.release()
        time.sleep(0.5)
    codes = sorted(backup.end() for backup in runs)
    assert set(codes) <= {0, 75}, codes
    code, said = run(*trees.words("restore", "to", f"{OLD}/check", backups))
    print(codes, said)
    assert code == 0
    if codes[0] != 0:
        failures.append(codes)
verdict(failures, f"overlapping backups exit with {failures or '0, or 75'}")
