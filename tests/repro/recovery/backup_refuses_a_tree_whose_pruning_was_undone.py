"""A pruned tree is backed up. One of two stores then loses a part of the pruned copy, and `recover` undoes the pruning.
The next backups refuse the prefix for "appends that this tree has lost", also once the tree has been pruned again.

Promise, docs/operating/recovery.md: a run refuses only a tree that was created again or has lost appends.
Cause: `check_history` in crates/engine/src/backup/save.rs wants every pruning of the last snapshot, with its time.
Right: both trees are backed up and can be restored. One that is pruned by another rule is still refused. The control loses nothing.
"""

from rig_recovery import plant, prune
from rig_stripes import *

c = TwoStores({**KEYS, "ROOTLINE_REPLICA_LAG": "900"})
backups = ["--backups", "s3://backups", "--backups-endpoint", c.stores[0]]
names, pool = ["whole", "again", "otherwise"], ThreadPoolExecutor(3)


def prune_and_back_up(name):
    plant(c.url, name, ("crash", "kept"), ("log", "removed"), ("pass", "removed"))
    must(c.url, "POST", f"/v1/trees/{name}/close")
    prune(c.url, name)
    assert c.run("backup", name, *backups)[0] == 0
    findings = f"trees/{must(c.url, 'GET', f'/v1/trees/{name}/incarnation')['incarnation']}/findings"
    for store in [] if CONTROL else c.stores:
        assert call(store, "DELETE", "/rootline/" + findings)[0] == 204


def restored_nodes(name):
    place = ["--store", "s3://restored", "--endpoint", c.stores[0]]
    assert run("restore", name, *place, *backups)[0] == 0
    code, said = run("verify", name, *place)
    assert code == 0, said
    return int(re.search(r"(\d+) nodes", said)[1])


list(pool.map(prune_and_back_up, names))
code, said = c.run("recover")
assert code == 0 and said.count("undid") == (0 if CONTROL else 3), said
if not CONTROL:
    assert wait_for(lambda: [counted(c.url, name) for name in names] == [4] * 3, 30)
    prune(c.url, "again")
    assert run("prune", "otherwise", "--keep", "pass", "--yes", "--url", c.url)[0] == 0
    assert "another prefix" in c.run("backup", "otherwise", *backups)[1]
refusals = [said for code, said in (c.run("backup", name, *backups) for name in names[:2]) if code]
nodes = list(pool.map(restored_nodes, names[:2]))
verdict(refusals or nodes != [2 if CONTROL else 4, 2], f"the backups have {nodes} nodes, and say {refusals}")
