"""128 callers send heavy questions across a tree to one query node of 256 MiB, beside light appends. The load has a core of its own.

Expected (operating.md): heavy queries that find no room "get 429 within 2 s". The node stays within a quarter
over its --memory. Every call gets an answer or a refusal within 60 s. Only the outcomes of `cov` on a deep path may get 413:
they have a fork for each of 27% of its nodes, and 13,000 forks fill the 2.6% of --memory that api.md allows.
"""

# By hand: it times refusals, and a query node yields its cores to every other process.

import random

from rig import *

cores, rng, MEMORY = sorted(os.sched_getaffinity(0)), random.Random(1), 256
os.sched_setaffinity(0, cores[:-1] or cores)
c = Cluster(*SMALL)
ingest, query = c.url("ingest0"), c.url("query0")
must(ingest, "PUT", "/v1/trees/t")
streams, tips, ids = [stream(ingest, "t") for _ in range(8)], [None] * 6, []
for _ in range(100):  # 600,000 nodes in six lineages that hop between streams
    at, nodes = rng.randrange(8), []
    for id in range(streams[at], streams[at] + 6000):
        lineage, kind = id // 20 % 6, rng.choices(["log", "cov", "fault", "crash"], [70, 27, 1, 2])[0]
        nodes.append(node(id, tips[lineage], (kind, f"disk {rng.randrange(60)}")))
        tips[lineage] = tips[lineage] if kind == "crash" else str(id)
    append(ingest, "t", nodes)
    streams[at] += 6000
    ids += filter(None, tips)
wait_for(lambda: not must(ingest, "GET", "/v1/trees/t")["pack_lag_s"], 90)
c.stop("query0")
c.procs["query0"]["env"]["ROOTLINE_MEMORY"] = f"{MEMORY}MiB"
c.start("query0")
os.sched_setaffinity(0, cores[-1:])
replies, end = [], time.time() + 25


def write():
    first = stream(ingest, "t")
    while time.time() < end:
        append(ingest, "t", [node(first + at, rng.choice(ids), ("log", "")) for at in range(200)])
        first += 200


def ask():
    while time.time() < end:
        id = rng.choice(ids)
        route = rng.choice(
            [
                f"/nodes/{id}/path",
                f"/nodes/{id}/path?kinds=cov&contains=1",
                "/export",
                f"/counts?kinds=log&group_by=body&under={id}",
                f"/nodes/{id}/children",
                "/counts?kinds=log&preceded_by=fault&within=150",
                f"/nodes/{id}/outcomes?kinds=crash",
                f"/events?kinds=log&limit=10000&under={id}",
                "/events?kinds=log&limit=10000&preceded_by=fault&within=150",
                "/events?kinds=log&limit=10000",
                f"/nodes/{id}/outcomes?kinds=crash,cov",
                "/paths",
            ]
        )
        body, began = {"ids": rng.sample(ids, 30)} if route == "/paths" else None, time.time()
        status, said, _ = call(
            query,
            "POST" if body else "GET",
            "/v1/trees/t" + route,
            body,
            {"Accept": rng.choice(["application/json", ARROW])},
            keep=False,
        )
        name = route.split("?")[0].split("/")[-1]
        if status == 413 and route.endswith("crash,cov") and ids.index(id) > 0.4 * len(ids):
            continue
        replies.append((round(time.time() - began, 2), status, name, said if status != 200 else b""))
        time.sleep(0.2 * (status != 200))


threads = [threading.Thread(target=ask) for _ in range(128)] + [
    threading.Thread(target=write) for _ in range(6)
]
[t.start() for t in threads], [t.join() for t in threads]
refusals, peak = sorted(r for r in replies if r[1] == 429), c.mib("query0")
answers = sorted(r for r in replies if r[1] == 200)
late, failed = [r for r in refusals if r[0] > 2], [r for r in replies if r[1] not in (200, 429)]
print(f"{len(answers)} answers and {len(refusals)} refusals; the slowest: {answers[-1:] + refusals[-3:]}")
verdict(
    late or failed or not answers or peak > 1.25 * MEMORY,
    f"{len(late)} refusals took over 2 s; {len(failed)} calls got neither an answer nor a refusal {failed[:3]}; "
    f"the node peaked at {peak} MiB with --memory {MEMORY}MiB",
)
