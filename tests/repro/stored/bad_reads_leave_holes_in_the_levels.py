"""For 5 s a compact node's reads of runs come back garbled, while the stored objects stay whole. The compact node builds the levels without the blocks that it
could not read, and never comes back to them. `verify` calls the tree DAMAGED from then on, and paths read blocks until someone runs `--repair`.

Promise F11 (a bad read is neither served nor kept), L8 (once faults end, nothing lags) and R2.

Cause: levels/build/gather.rs, stretches.rs and upper.rs leave out what ten reads in a row find damaged, and the job is then published like any
other, which moves the cursor on. Nothing records the gap, and the lag shows as 0.

Expected: once the reads are whole again, the levels become whole.
--control has those reads fail with an error."""

import rig_store
from rig_arrow import *
from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
ingest, began = c.url("ingest0"), []
c.stop("compact0", signal.SIGTERM)
must(ingest, "PUT", "/v1/trees/t?partitions=1")
leaf = chain(ingest, "t", 100_000) + 99_999


def faulty(store, method, path, *rest):
    status, data, headers = call(store, method, path, *rest)
    if method == "GET" and "/0/data/" in path and status < 300:
        began.append(time.time())
        if time.time() < began[0] + 5:
            return (0, b"", {}) if "--control" in sys.argv else (status, bytes(len(data)), headers)
    return status, data, headers


rig_store.call = faulty
Node("compact", "s3://rootline", Proxy(c.url("store0")).url)
assert wait_for(lambda: began and time.time() > began[0] + 8, 40), "no run was read"
assert settle(ingest, "t", 30)
wait_for(lambda: c.verify("t")[0] == 0, 10)
code, said = c.verify("t")
print([level["spans"] for level in must(ingest, "GET", "/v1/trees/t/status")["levels"]], "spans;", said)
verdict(code != 0, f"verify exits with {code} after the fault has ended, and no lag is shown")
