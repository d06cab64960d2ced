"""Small machines take the `shuffle` shape for ten minutes.

Promise B14: the levels keep up.
Cause: a full window reserves all of a compact node's memory for the levels, so a node builds one at a time, and the levels above wait behind it.
Expected: the pack lag of the last quarter is at most 20 s more than that of the first.
--control has a twentieth of the load for 30 s."""

# By hand: it takes the whole machine for 12 minutes, and 30 GB of disk.
# Open: On small machines the levels fall behind without end where lineages are interleaved.

from rig_bench import *

_, figures = on_small_machines("shuffle")
lag = figures["pack_lag_max_by_quarter_s"]
print(f"pack lag by quarter: {lag}")
verdict(lag["fourth"] > lag["first"] + 20, f"the pack lag rises from {lag['first']} s to {lag['fourth']} s")
