"""40 counts reach a query node together, and the store pauses for 2.5 s. They stand still, and the node serves no large path meanwhile.

Promises M6 (heavy queries get 429 or are finished), F8 and B7. A busy CPU does the same with no pause at the store, and 200 counts do it at 4 GiB.

Cause: since 2c83a33, a query that proves heavy after 1.55 s waits for its place without a limit (`in_time` in query/admission.rs). A scan takes
its room in the `loading` budget first, and holds it while it waits (`groups_of` in query/across/scan.rs). The waiting scans so hold the memory
that those with the places need. In 0.4.0 their refusal freed it. Paths use the same budget. It lasts until the clients leave,
or the queries pass their deadline of 120 s.

Expected: each count gets 200 or 429, and a path is served. --control asks only two counts.
"""

from rig_arrow import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query = c.url("ingest0"), c.url("query0")
must(ingest, "PUT", "/v1/trees/t")
rng, n = np.random.default_rng(1), 500_000
for _ in range(4):
    first = stream(ingest, "t")
    parents = ids(first - 1, n) - np.minimum(rng.integers(0, 50, n), np.maximum(np.arange(n) - 1, 0))
    parents[0] = NONE
    put(ingest, "t", first, parents, pa.array(np.array(["log", "fault", "note"])[rng.integers(0, 3, n)]))
leaf = chain(ingest, "t", 3000, bodies=[os.urandom(1000) for _ in range(3000)]) + 2999
settle(ingest, "t", 15)
route, statuses = "/v1/trees/t/counts?kinds=fault&group_by=kind&contains=step", []
must(query, "GET", route)

count = 2 if "--control" in sys.argv else 40
c.signal("store0", signal.SIGSTOP)
for _ in range(count):
    ask_once = lambda: statuses.append(call(query, "GET", route, timeout=600)[0])
    threading.Thread(target=ask_once, daemon=True).start()
time.sleep(2.5)
c.signal("store0", signal.SIGCONT)

# A slow machine is no defect: only ten seconds with no answer, no work and no wait for a core are.
while len(statuses) < count:
    answered, used = len(statuses), wanted_cpu(c, "query0")
    wait_for(lambda: len(statuses) == count, 10)
    if len(statuses) == answered and wanted_cpu(c, "query0") - used < 0.4:
        break
stuck = count - sum(status in (200, 429) for status in statuses)
path = call(query, "GET", f"/v1/trees/t/nodes/{leaf}/path", keep=False)
print(f"answers: {sorted(statuses)}; a path: {path[:2]}; /healthz: {call(query, 'GET', '/healthz')[0]}")
verdict(stuck, f"{stuck} of {count} counts stand still on an idle node, and a path of 3 MB gets {path[0]}")
