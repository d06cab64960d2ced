"""One file of a level's table is damaged in a tree that takes appends. The compact node logs it, and the operator does what the alert says.
`verify --repair` waits for 30 s and exits with 1: "the repair did not succeed; run it again". So does every run for five minutes, while the
compact node fails the same merge twice a second.

Promises: R2 and R3: `--repair` mends a damaged file of the spine.
Cause: a builder's job fails on damage for five minutes (store/suspects.rs), and the repair waited for that job.
Expected: the repair exits with 0.
--control repairs before any merge has met the file.
"""

# By hand: It takes over a minute.

import rig_arrow
from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store = c.url("ingest0"), c.url("store0")
must(url, "PUT", "/v1/trees/t?partitions=1")
leaf = None


def grow():
    global leaf
    leaf = rig_arrow.chain(url, "t", 5000, leaf) + 4999


def tables():
    keys = sorted((key for key in objects(store) if "/runs/data/" in key), key=lambda key: key[-16:])
    read = ((key, call(store, "GET", "/rootline/" + key)[1]) for key in keys)
    return [(key, content) for key, content in read if content.startswith(b"RLTF")]


assert wait_for(lambda: grow() or tables(), 60)
key, content = tables()[0]
assert call(store, "PUT", "/rootline/" + key, content[:8] + bytes(b ^ 1 for b in content[8:]))[0] == 200


def has_met_it():
    grow()
    return metric(c, "compact0", "rootline_store_damaged_reads_total") > 0 and (
        metric(c, "compact0", "rootline_job_failures_total") > 2 or key not in objects(store)
    )


if "--control" in sys.argv:
    time.sleep(1)
else:
    wait_for(has_met_it, 40)
code, said = run("verify", "t", "--repair", "--store", "s3://rootline", "--endpoint", store)
print(said)
verdict(code, f"the repair of one damaged file of a table exits with {code}")
