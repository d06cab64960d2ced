"""One legal batch of 67 MB has 55,000 nodes with 100 coverage hits each, and every hit has a kind of its own. The ingest node has
`--memory 256MiB`, which the documents call enough for the largest batch, since one "needs up to three times its size".

Promise: M1 (a node keeps to --memory, and a quarter more is enough for a hard limit).
Cause: crates/engine/ingest/src/ingest/build.rs, `memory_bytes`, counts payloads and nodes. `Draft::encode` then makes an entry of the block's
contents and an index row of 24 bytes for each kind of each block, where the event itself took 6, and the commit copies those rows.
Expected: the batch is saved by a node that stays under 320 MiB. --control has 100 kinds of the same length.
"""

from rig_door import *

NODES, MEMORY = 55_000, 256
c = Cluster(*SMALL, *INSTANT, "--memory", f"{MEMORY}MiB")
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t?partitions=1")
body = coverage_batch(stream(url, "t"), None, NODES, 100 if CONTROL else 100 * NODES)
must(url, "POST", "/v1/trees/t/nodes", body, {"Content-Type": ARROW})
peak = anonymous_peak(c, "ingest0")
said = f"a batch of {len(body) // 10**6} MB took the ingest node to {peak} MiB of --memory {MEMORY}MiB"
print(said)
assert (checked := c.verify("t"))[0] == 0, checked
verdict(peak > 1.25 * MEMORY, said)
