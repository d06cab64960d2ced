"""X2, X13: counts and outcomes within the limit on an answer get a final `too_large` if they have `preceded_by`.

One chain of 400,000 nodes: a quarter have a `fault`, and 12,500 a `crash` with a body of its own. At --memory 256MiB a
query node's answer may hold 6.7 MiB, about 19,000 groups. These 12,500 groups and 12,500 forks are answered without
`preceded_by=fault`. With it the answers are the same, since the root has a fault, and both get 413, "there are too many
groups". Larger nodes lose up to 12 MiB of their limit for each of `preceded_by` and `not_preceded_by`, twice with `of`.

Cause: query/across/census.rs, `Census::take`. The census is only a shortcut, but it is charged to the answer's
allowance (`Survey::keep`), and may take all of it. If it does not fit it is dropped, and even then its charge stays.

Expected: the answers. --control leaves `preceded_by` out.
"""

from rig_arrow import *

NODES, SELECTION = 400_000, "" if "--control" in sys.argv else "&preceded_by=fault"
c = Cluster(*SMALL, *INSTANT, "--memory", "256MiB")
ingest, query = c.url("ingest0"), c.url("query0")
must(ingest, "PUT", "/v1/trees/t")
kinds = ["fault" if i % 4 == 0 else "crash" if i % 32 == 1 else "log" for i in range(NODES)]
first = chain(ingest, "t", NODES, None, kinds, [b"step %d" % i for i in range(NODES)], step=10_000)
time.sleep(3)
assert settle(ingest, "t")

refused = []
for question, field in (
    ("counts?kinds=crash&group_by=body", "groups"),
    (f"nodes/{first + NODES - 1}/outcomes?kinds=crash", "forks"),
):
    status, data, _ = call(query, "GET", f"/v1/trees/t/{question}{SELECTION}", timeout=125)
    size = status == 200 and len(json.loads(data)[field])
    print(f"{question}{SELECTION}: {status}", f"{size} {field}" if size else data[:200])
    if size not in (12_500, 12_501):
        refused.append(f"12,500 {field} get {status}")
verdict(refused, ", ".join(refused))
