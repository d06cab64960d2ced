"""Small machines take the `scatter` shape for ten minutes, with no fault.

Promises B10 and F7: appends are not held up.
Cause, guessed: a partition moves to a less busy node and leaves its parents' cache behind.
Expected: no retry, and a p99 of acknowledgements under 3 s.
--control has a twentieth of the load for 30 s."""

# By hand: it takes the whole machine for 12 minutes, and 30 GB of disk.
# Open: On small machines `scatter` has retries, and its acknowledgements take seconds.

from rig_bench import *

c, figures = on_small_machines("scatter")
retries, p99 = figures["appends"]["retries"], figures["ack_ms"]["p99"]
takeovers = sum(metric(c, name, "rootline_takeovers_total") for name in c.names("ingest"))
partitions = must(c.url("query0"), "GET", "/v1/trees/bench-scatter")["partitions"]
said = f"{retries:.0f} retries and a p99 of {p99:.0f} ms, with {takeovers:.0f} takeovers for {partitions} partitions"
print(said)
verdict(retries or p99 > 3000, said)
