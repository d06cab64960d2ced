"""Small machines take the `hops` shape, with a key on every node, for ten minutes.

Promise B9: the queries' p99 is under 5 s.
Cause: the levels fall behind, so the newest part of a path is read from blocks.
--control has a twentieth of the load for 30 s."""

# By hand: it takes the whole machine for 12 minutes, and 30 GB of disk.
# Open: On small machines the queries' p99 passes 5 s in keyed `hops`.

from rig_bench import *

_, figures = on_small_machines("hops", "--keys", "--matching-keys")
said = f"the queries' p99 is {figures['query_ms']['p99']:.0f} ms, at a pack lag of {figures['pack_lag_s']['max']} s"
print(said)
verdict(figures["query_ms"]["p99"] > 5000, said)
