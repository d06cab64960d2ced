"""One of two stores fails over to a copy from just before a restore. A restored tree is then short with a 200, and `verify` calls it sound.

Promises R4 (a restore appears whole or never), B7 and F12.

The descriptor is in the other store, and its `restores` even say how long each partition was. A partition whose few objects were
all in the failed store passes for one that was never written.
Cause: only owners note a partition as written (catalog/written.rs), and no reader compares a view's end with `restores`.

Right: each tree is whole, unknown or `corrupt`. The control takes both stores back.
"""

from rig_stripes import *

source, c = small_cluster(), TwoStores()
names, pool = [f"t{n}" for n in range(64)], ThreadPoolExecutor(8)
backups = "--backups", "s3://backups", "--backups-endpoint", source.url("store0")


def carry_over(name):
    Chain(source.url("ingest0"), name).grow()
    code, said = run("backup", name, *backups, "--store", "s3://rootline", "--endpoint", source.url("store0"))
    assert code == 0, said
    code, said = c.run("restore", name, *backups)
    assert code == 0 and counted(c.url, name) == 1, said


c.copy()
list(pool.map(carry_over, names))
c.go_back(*([0, 1] if CONTROL else [0]))
short = [name for name, count in zip(names, pool.map(lambda name: counted(c.url, name), names)) if count == 0]
verdict(short, f"{len(short)} trees are empty with a 200; verify: {short and c.run('verify', short[0])}")
