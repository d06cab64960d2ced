"""0.3.0 (OLD_ROOTLINE) stores one path of 10,000 nodes with 30 KB events, builds its levels, and its `verify` finds the tree sound.
The cluster is then upgraded as the changelog says. No object is lost or changed, and there is no fault.

Promises: U1 (0.4.0 reads formats 1 to 3 as they are) and R2 (`verify` exits with 0 if the tree is sound).
Expected: `verify` exits with 0. Instead it says "DAMAGED", "copies are missing", and exits with 1 until someone runs --repair.
The changelog names no such step. A path with a little over 1 KB a node is enough, through level 14.

Cause: 0.3.0 left a hole in an upper level for each span of over 16 MiB. verify/levels/rows.rs, compare_with_parts, takes every
such hole whose parts have copies for damage, since 0.4.0 would have listed the parts. No builder fills old holes.

--control has events of 30 bytes.
"""

# Needs: OLD_ROOTLINE

import rig
from rig_arrow import *

NEW, SIZE = rig.BIN, 30 if "--control" in sys.argv else 30_000
rig.BIN = os.environ["OLD_ROOTLINE"]
c = Cluster(*SMALL, *INSTANT)
must(c.url("ingest0"), "PUT", "/v1/trees/t")
chain(c.url("ingest0"), "t", 10_000, bodies=b"x" * SIZE, step=200)
assert settle(c.url("query0"), "t")
time.sleep(8)
before = c.verify("t")
print("before:", before)
assert before[0] == 0
for name in ["query0", "ingest0", "compact0"]:
    c.stop(name, signal.SIGTERM)
    c.procs[name]["command"][0] = NEW
    if name == "query0":
        c.start(name)
c.start("ingest0")
c.start("compact0")
rig.BIN = NEW
time.sleep(15)
assert settle(c.url("query0"), "t")
code, said = c.verify("t")
print("after:", said)
verdict(code != 0, f"verify exits with {code} on a tree that was only upgraded")
