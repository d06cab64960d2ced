"""One of two stores fails over to a copy from before a partition's first append and merge. No command makes the tree serve again.

Promises R8 (`recover` makes trees serve again) and R10 (after a failover, recovery keeps all that the replica held).

That store had the partition's manifest and receipt. The other still has its run's file and `ends/N`, and the logs have every piece.
`recover` and `verify --repair` both exit with 1 and ask for a backup, so the whole tree stays `corrupt` and pins its log.
Cause: log/partition/rebuild.rs needs the receipt, lost_manifest.rs `give_up_stray_files` declines because of `ends/N`, and
`Unwritten::confirm` fails on the file before the plan can take the pieces from the logs.

Right: after `recover` and `verify --repair`, every tree has at least the nodes from before the copy. The control takes both stores back.
"""
# By hand: it waits for merges, and the hash of the keys decides which trees are hit

from rig_stripes import *

c = TwoStores({**KEYS, "ROOTLINE_REPLICA_LAG": "900"})
names, pool = [f"t{n}" for n in range(16)], ThreadPoolExecutor(16)


def merged():
    keys = [key for store in c.stores for key in objects(store, "trees/")]
    return {partition_folder(key) for key in keys if "/data/" in key and "/levels/" not in key}


list(pool.map(lambda name: Chain(c.url, name, 4).grow(2), names))
c.copy()
list(pool.map(lambda name: [Chain(c.url, name, 4).grow() for _ in range(3)], names))
wait_for(lambda: len(merged()) >= 3 * len(names), 70)
c.go_back(*([0, 1] if CONTROL else [0]))
c.run("recover")
list(pool.map(lambda name: c.run("verify", name, "--repair"), names))
code, said = c.run("recover")
counts = [counted(c.url, name) for name in names]
failed = [count for count in counts if isinstance(count, str) or count < 2]
verdict(failed, f"recover exits with {code}, and {len(failed)} trees stay so: {failed[:1]}")
