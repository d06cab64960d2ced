"""One call with a legal 28-byte regular expression over 32 MB of hex dumps. Its client gives up after 2 s.

Expected: the work ends with the request, or is refused, and another tree's paths and appends stay quick ("light queries pass them").
"""

from urllib.parse import quote

from rig import *

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])  # a node with 4 cores, as in scale.md
c = Cluster(*SMALL)
ingest, query = c.url("ingest0"), c.url("query0")


def chain(tree, n, step, event):
    must(ingest, "PUT", f"/v1/trees/{tree}")
    f = stream(ingest, tree)
    for a in range(0, n, step):
        append(ingest, tree, [node(f + i, f + i - 1 if i else None, event(i)) for i in range(a, a + step)])
    return f + n - 1


def path(n):
    return call(
        query,
        "GET",
        f"/v1/trees/other/nodes/{leaf - n}/path?contains=step+{n}&nodes=matching",
        headers=OTHER,
        timeout=15,
    )[0]


def batch(_):
    f = stream(ingest, "other")
    return call(
        ingest,
        "POST",
        "/v1/trees/other/nodes",
        {"nodes": [node(f + i, leaf, ("log", f"step {i}")) for i in range(5000)]},
        OTHER,
        15,
    )[0]


def timed(job, n):
    began = time.time()
    return job(n), round(time.time() - began, 2)


chain("dumps", 2000, 200, lambda i: ("packet", os.urandom(8000).hex()))
leaf, OTHER, bad = (
    chain("other", 100_000, 50_000, lambda i: ("log", f"step {i}")),
    {"Rootline-Caller": "bystander"},
    [],
)
time.sleep(15)
for name, job in [("query0", path), ("ingest0", batch)]:
    alone = timed(job, 1)
    call(
        c.url(name), "GET", "/v1/trees/dumps/counts?regex=" + quote("[0-7][0-9a-f]{2048}[^0-9a-f]"), timeout=2
    )
    left = cpu(c, name)
    status, took = timed(job, 2)
    print(
        f"{name}: another tree's {job.__name__} gives {alone} alone, and {status, took} after the question's client has left;",
        f"{cpu(c, name) - left:.0f} s of CPU meanwhile, /healthz {call(c.url(name), 'GET', '/healthz')[0]}",
        flush=True,
    )
    bad += [name] * (status != 200 or took > 3 + 2 * alone[1])
    c.stop(name)
    c.start(name)
verdict(bad, f"an abandoned regular expression holds every compute thread of {bad}")
