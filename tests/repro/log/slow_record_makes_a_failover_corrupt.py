"""A record of acknowledgements takes a little longer, and the store fails over to a replica that lags by twenty commits.
Every tree that was being written in that log is then `corrupt` until `recover`.

Promise F10: an append that "lands behind a lost slot is refused and left out". The limits except a replica that lags by one commit.

Cause: log/writer/recorder.rs replaces the key that was written last, which fails in an older copy. But while that write is on its way,
the next takes another key: after 60 ms, or at once for a later slot. That key may be as old as its section, so its `If-Match` holds in
the replica, and it vouches for slots that this lacks. Under load that happened in three of five failovers.

Right: the restarted nodes serve what the replica held. The control lets the record land before the failover.
"""

from rig_gateway import *
from rig_log import *

c = small_cluster()
gateway = Gateway(c)
chain = Chain(c.url("ingest0"), "t").grow(3)
gateway.replicate()
chain.grow(20)
gateway.holds = lambda method, path: method == "PUT" and "/acks/" in path
late = {"nodes": [node(chain.first + chain.count, chain.first, ("log", "late"))]}
ThreadPoolExecutor().submit(call, chain.url, "POST", "/v1/trees/t/nodes", late)
assert gateway.has_held.wait(10)
time.sleep(0.5)
gateway.fail_over(lands_before=CONTROL)
gateway.restart_nodes()
found = counted(c.url("query0"), "t")
verdict(found != 3, f"the replica held 3 events, and the tree gives {found}")
