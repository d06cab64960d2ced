"""F6: a node that is cut off from one other member only is "reached through a third", and the last of its role is left its work.

The coordinator, a compact node, cannot call the only ingest node. Clients, the query node and the store all can, and appends go on.
Then the ingest node restarts. From there on every append gets 503 "another node is at ... now", even at the ingest node itself,
whose /healthz is 200, for as long as that one link is cut.

Cause: heartbeats and probes take no detour (crates/engine/cluster/src/cluster/messenger.rs, `ask_directly`), so the new life gets no seat
(coordinator.rs, `seat_newcomers`), and the dead life stays the role's last resort (`forget`) although another answers at its address.

Expected: appends resume after the restart. --control has the cut and no restart.
"""

from rig_cut import *

check_appends_after(None if "--control" in sys.argv else signal.SIGKILL)
