"""`recover` gives up the record of an import, whose nodes stay. The tree is then backed up and restored. There the same import adds
every node again, with exit code 0.

Promise, docs/reference/cli.md#importing-again: imports may be repeated, and each node is still saved once.
Cause: `PartitionImage::up_to` cleared the manifest's `log`, and with it `last_recovery`. So the restored records showed no loss.
Right: the import is refused, as it is in the first store. With --control no slot is lost.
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
do(*backup(store, "t"))
do(*restore(store, "t"))
url = Node("ingest", RESTORED, store).url
code, _ = show("import", "t", file, "--url", url)
nodes = must(url, "GET", "/v1/trees/t")["nodes"]
verdict(nodes != 2, f"the second import exits with {code}, and the restored tree has {nodes} nodes and not 2")
