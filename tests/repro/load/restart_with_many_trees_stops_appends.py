"""After an orderly restart of an ingest node that owns a thousand light trees, their appends stand still for 30 to 170 s.

Promises F3 (appends resume within seconds), D2 (a node hands over on SIGTERM) and M7 (slowness adds no load).

All settings are the defaults. Each tree gets one node of 4 kB four times a second. The restart comes after 60 s.

Cause, in crates/engine/src. Nothing bounds the takeovers that run at once (ingest/mod.rs, `Ingest::owner`), and each queues
a read for each of its unmerged pieces, 256 at a time (log/partition/follow.rs, `read_pieces`). Most wait for over 7 s and
fail (store/traffic/mod.rs, `Traffic::enter`). A takeover keeps nothing that it has read behind its first failure, and
the writer's retry queues it all again. So many waiters also lock the limiter (base/limiter.rs, `Limiter::update`).

Right: appends are back at most 15 s after the restart. The control has no restart.
"""
# Open: restart with many trees stops appends
# By hand: it needs four cores of its own, and takes five minutes

from rig_load import *

TREES, WATCHED, ALLOWED = 1000, 180, 15
c = Cluster(*SMALL)
fleet = Fleet(c, TREES, interval=0.25, body_bytes=4000)
meter = Meter(c)
for _ in range(3):
    meter.after(20)
if not IS_CONTROL:
    c.stop("ingest0", signal.SIGTERM)
    c.start("ingest0")
meter, before = Meter(c), list(fleet.batches)
while True:
    meter.after(5)
    stuck, took = sum(now <= then + 1 for now, then in zip(fleet.batches, before)), time.time() - meter.began
    if stuck <= TREES // 10 or took >= WATCHED:
        break
verdict(
    took > ALLOWED + 2,
    f"after the restart, it took {took:.0f} s until {TREES - stuck} of {TREES} trees took appends again; "
    f"{sum(fleet.batches) - sum(before)} of {4 * TREES * took:.0f} batches were saved",
)
