"""The store loses the slot that holds the record of an import, and keeps the imported nodes. `recover` gives the record up, and says
so. The same import then adds every node again, with exit code 0.

Promise, docs/reference/cli.md#importing-again: imports may be repeated, and each node is still saved once.
Cause: a node without a record counted as born in its tree, although the records had had a recovery.
Right: the import adds nothing, or is refused. With --control no slot is lost.
"""

from rig_recovery import *

c = small_cluster()
store, url, file = c.url("store0"), c.url("query0"), f"{c.dir}/nodes.csv"
c.stop("compact0", signal.SIGTERM)
plant(url, "source", ("log", "once"))
do("export", "source", "-o", file, "--url", url)
do("import", "t", file, "--url", url)
[record] = [slot for slot in stored_slots(store) if b"copy-2" in call(store, "GET", "/rootline/" + slot)[1]]
if not IS_CONTROL:
    lose_while_stopped(c, record)
    assert "t--rootline-copies: gave up" in do("recover", *at(store))
    restart(c, ["ingest0", "query0"])
code, _ = show("import", "t", file, "--url", url)
nodes = must(url, "GET", "/v1/trees/t")["nodes"]
verdict(nodes != 2, f"the second import exits with {code}, and the tree has {nodes} nodes and not 2")
