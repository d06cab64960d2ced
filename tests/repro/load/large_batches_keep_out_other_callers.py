"""Eight writers of one caller with batches of 32 MB keep another caller's small batches out of a small ingest node.

Promise M4: callers get equal shares, and one may hold a quarter of `--memory` in appends.

Cause: crates/engine/src/ingest/room.rs, `Room::try_reserve`. A batch takes twice its size, up to the whole room, and
`Queue::try_take` keeps nothing back for other callers. `reserve_or_wait_in` then refuses a young request and does not let
it queue, so the fair queue never gives it a turn. The server's own pool is fair, but this one lies behind it.

Right: a caller that holds nothing finds room for a small batch. The control's batches have 1 MB.
"""
# Open: large batches keep out other callers
# By hand: it times appends

from rig_load import *

c = Cluster(*SMALL, "--memory", "256MiB")
light_beside_heavy(c, writers=8, megabytes=1 if IS_CONTROL else 32, seconds=20)
