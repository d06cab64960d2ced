"""The roster is deleted, and a node starts before the coordinator's next renewal. Every running node exits, though the store has lost nothing else.

Promise F8, and docs/internals/promises.md on a lost roster: "A node that still finds its witness writes it again".

Cause: cluster/membership/install.rs, install_from_store. Only version 0 counts as deleted. The newcomer founds a cluster with version 1, which
the others take for a store that has gone back, without a look at their witnesses.

Expected: nobody exits.
--control starts the node 4 s later."""

from rig import *

c = Cluster("--ingest", "2", "--query", "2", "--compact", "1", *INSTANT, "--memory", "512MiB")
store, roster = c.url("store0"), "/rootline/members/roster"
c.stop("query1", signal.SIGTERM)
time.sleep(3)
last = call(store, "GET", roster)[1]
while call(store, "GET", roster)[1] == last:
    time.sleep(0.02)
time.sleep(0.1)
call(store, "DELETE", roster)
time.sleep(4 * ("--control" in sys.argv))
c.start("query1")
time.sleep(8)
ended = [name for name in c.procs if not c.alive(name)]
verdict(ended, f"a lost roster ended {ended}")
