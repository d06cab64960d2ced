"""A path of 60,000 nodes has 100 coverage hits in each, and every hit has a kind of its own. That is 36 MB of events. Four callers ask
a query node with `--memory 256MiB` for the largest counts by kind, ten times each.

Promises: M1 (a node keeps to --memory, and a quarter more is enough for a hard limit) and X11 (an answer takes 2.8% of it).
Cause: crates/engine/src/query/across/counts.rs, `Counter::add_hits`, makes a group for every kind in all the blocks that it is given, and
copies them into the shared table. Only then does it ask `Survey::keep` whether they fit. Several such jobs run at once.
Expected: answers or refusals, from a node that stays under 320 MiB. --control has 100 kinds of the same length.
"""

# Open: question over many kinds passes the memory
# By hand: the peak grows with the cores.

from rig_door import *

NODES, STEP, CALLERS, MEMORY = 60_000, 5000, 4, 256
c = Cluster(*SMALL, *INSTANT, "--memory", f"{MEMORY}MiB")
ingest, query = c.url("ingest0"), c.url("query0")
must(ingest, "PUT", "/v1/trees/t?partitions=1")
first, kinds = stream(ingest, "t"), 100 if CONTROL else 100 * NODES
for at in range(0, NODES, STEP):
    body = coverage_batch(first + at, first + at - 1 if at else None, STEP, kinds, 100 * at)
    must(ingest, "POST", "/v1/trees/t/nodes", body, {"Content-Type": ARROW})
questions = ["/v1/trees/t/counts?limit=10"] * 10 * CALLERS
with ThreadPoolExecutor(CALLERS) as pool:
    statuses = set(pool.map(lambda path: final(query, "GET", path)[0], questions))
assert statuses <= {200, 413}, statuses
peak = anonymous_peak(c, "query0")
said = (
    f"{CALLERS} callers' counts got {statuses}, and took the query node to {peak} MiB of --memory {MEMORY}MiB"
)
print(said)
verdict(peak > 1.25 * MEMORY, said)
