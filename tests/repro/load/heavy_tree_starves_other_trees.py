"""One tree whose writers fill an ingest node's link to the store starves every other tree of that node, whoever its caller is.

Promises M4 (callers get equal shares) and F13 (a throttled tree stalls no other).

The link carries 45 MB/s. The light caller asks for a thousandth of that.

Cause: crates/engine/src/log/writer/mod.rs, `Writer::gather`, queues all trees' batches in one line, and lets one caller
queue as much as the node's memory holds, which is over 10 s of the link. Once a slot has waited 5 s, `Writer::is_congested`
makes `Owner::check_backlog` (ingest/owner.rs) refuse all appends alike, without asking whose bytes are in the line.

Right: the heavy caller is refused before its line is long, or light batches pass it. The control has one heavy writer.
"""
# Open: heavy tree starves other trees
# By hand: it times appends

from rig_load import *

c = Cluster(*SMALL)
c.faults(links={"ingest": 45e6})
light_beside_heavy(c, writers=1 if IS_CONTROL else 64, megabytes=8, seconds=30)
