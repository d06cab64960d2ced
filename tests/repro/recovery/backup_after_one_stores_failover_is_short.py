"""One of two stores fails over to a copy that lags, and the nodes are restarted. Each slot still has a copy, so no append is lost.
But a backup that runs before a node has read the log exits with 0, and lacks acknowledged appends that queries then give.

Promise R2, docs/operating/recovery.md: a backup holds every append that was acknowledged before it began.

Cause: log/keys.rs `omits` leaves out a slot with one copy that the record of acknowledgements does not reach, and a record with all its
keys overrules the later slots. But its keys lie in both stores. Either the newest has gone back, or log/acks.rs takes it for late
since another has.

The hash of the keys decides whether a run is hit, so the stories in striped_backups.rs try many.

Right: the backup is whole, or fails. --control takes no store back."""

from rig_stripes import *

# A compact node would merge after 2 s, and a run has only one copy, which the failover may take.
c = TwoStores(KEYS | {"ROOTLINE_REPLICA_LAG": "900"}, first_roles=["ingest"])
chain = Chain(c.url, "t").grow(3)
time.sleep(1)
c.copy()
chain.grow(40)
c.go_back(*[] if CONTROL else [1])

backups = ("--backups", "s3://backups")
code, said = c.run("backup", "t", *backups)
print(code, said)
assert counted(c.url, "t") == chain.count
if code:
    verdict(False, said)
assert run("restore", "t", "--store", "s3://restored", "--endpoint", c.stores[0], *backups)[0] == 0
found = counted(Node("query", "s3://restored", c.stores[0]).url, "t")
verdict(found != chain.count, f"the tree has {chain.count} acknowledged events, and its backup {found}")
