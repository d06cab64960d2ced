"""A thousand light trees lock a compact node for good. It burns CPU and merges nothing, long after all appends have ended.

Promises B14 (compaction keeps up), M7 (slowness adds no load) and F17 (an idle tree causes no requests).

Each tree gets one node of 20 bytes four times a second, for 75 s. There is no fault. With `--memory 1GiB` an owner leaves
its merges to the compact nodes, which after 60 s are asked to merge all the logs at once.

Cause: crates/engine/src/base/limiter.rs, `Limiter::enter` and `Limiter::update`. Nothing bounds the partitions that a
compact node visits at once (compact/mod.rs, `Compactor::start`), and each queues 256 reads (log/partition/follow.rs,
`read_pieces`). Every waiter wakes each 500 ms and calls `update`, which walks all unclaimed grants under the one mutex.
With some 100,000 waiters those wake-ups take longer than 500 ms. So a waiter that is given room is polled only after
`update` has taken the room back, and queues again. Almost no read is sent, and those that time out are made again.

Right: the logs are merged soon after the appends end. The control has 50 trees.
"""
# Open: many light trees lock a compact node
# By hand: it needs four cores of its own, and takes five minutes

from rig_load import *

TREES, LOAD, PATIENCE = 50 if IS_CONTROL else 1000, 75, 200
c = Cluster(*SMALL, "--memory", "1GiB")
fleet = Fleet(c, TREES, interval=0.25)
meter, sample = Meter(c), range(0, TREES, TREES // 20)
for _ in range(LOAD // 15):
    meter.after(15)
fleet.stop()
ended, merges = time.time(), meter.last["compact", "merges_total"]


def lag(number):
    return must(c.url("query0"), "GET", f"/v1/trees/t{number}")["merge_lag_s"]


while True:
    rates, lags = meter.after(20), [seconds for seconds in map(lag, sample) if seconds]
    if len(lags) <= len(sample) // 4 or time.time() - ended > PATIENCE:
        break
verdict(
    len(lags) > len(sample) // 4,
    f"{time.time() - ended:.0f} s after the last append, {len(lags)} of {len(sample)} sampled trees are not merged (lag "
    f"{max(lags, default=0):.0f} s); the compact node has made {meter.last['compact', 'merges_total'] - merges:.0f} "
    f"merges since, and uses {rates['compact', 'cpu']:.1f} cores and {c.mib('compact0', 'RssAnon')} MiB",
)
