"""The coordinator cannot call the only ingest node, and appends go on. That node is stopped with SIGTERM, and started again at its address.

Every append then gets 503 "no ingest node is running", for as long as that one link is cut.

Promise F6, and ownership.md: the last of its role is left its work, and "so is its next life at that address".
Cause: a node that leaves gives up its seat, and coordinator.rs, `seat_newcomers`, seats a node that it cannot call only as the heir of a seat.

Expected: appends resume after the restart. --control kills the node instead.
"""

from rig_cut import *

check_appends_after(signal.SIGKILL if "--control" in sys.argv else signal.SIGTERM)
