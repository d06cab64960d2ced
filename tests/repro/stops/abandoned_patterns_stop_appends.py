"""Q12, M11, M1, S4: a costly pattern "stops when its client leaves, and holds up no append"; its compilation does neither.

One reader sends 700 path queries at once with a long legal pattern, gives up after 15 s, and goes away for good.
The node goes on compiling all of them, long after the last client has left. Meanwhile no append of over 64 KiB is
decoded, and a revoked token keeps working. --max-queries does not bound it, and nobody gets a 429.

Cause: server/src/routes/call.rs, `Call::parse`, hands the pattern to Tokio's blocking pool (512 threads, and a queue
without bound) before `Call::admit`, and the job stays when its request is dropped. admission/bodies.rs decodes appends
in that same pool, and reread.rs reads the token files there.

Expected: soon after the reader has left, appends are saved and a revocation applies. --control uses a cheap pattern.
"""

from urllib.parse import quote

from rig import *

PATTERN = "(?i)" + ("a{0}" * 100 if "--control" in sys.argv else r"[\S]{0}" * 500) + "disk"
QUERIES, CORES = 700, 2
c = Cluster(*SMALL, *INSTANT, "--memory", "256MiB")
tokens, url = c.dir + "/admin-tokens", c.url("ingest0")
open(tokens, "w").write("kept\nrevoked\n")
for name in ("ingest0", "query0", "compact0"):
    c.stop(name, signal.SIGTERM)
c.procs["ingest0"]["command"] += ["--admin-token-file", tokens, "--max-queries", "8"]
all_cores = os.sched_getaffinity(0)
os.sched_setaffinity(0, sorted(all_cores)[-CORES:])
c.start("ingest0")
os.sched_setaffinity(0, all_cores)
auth = {"Authorization": "Bearer kept"}
must(url, "PUT", "/v1/trees/t", None, auth)
first = int(must(url, "POST", "/v1/trees/t/streams", None, auth)["first_id"])
must(url, "POST", "/v1/trees/t/nodes", {"nodes": [node(first, None, ("log", "Disk full"))]}, auth)
query = f"/v1/trees/t/nodes/{first}/path?regex={quote(PATTERN)}"
began = time.time()
assert call(url, "GET", query, None, auth)[0] == 200
print(f"alone, the query takes {time.time() - began:.2f} s")
list(
    ThreadPoolExecutor(QUERIES).map(lambda _: call(url, "GET", query, None, auth, timeout=15), range(QUERIES))
)

left, used = time.time(), cpu(c, "ingest0")
open(tokens, "w").write("kept\n")
pool = ThreadPoolExecutor(1)
revoked = pool.submit(
    lambda: (
        wait_for(
            lambda: (
                call(url, "GET", "/v1/trees", None, {"Authorization": "Bearer revoked"}, timeout=5)[0] == 401
            ),
            45,
        ),
        time.time() - left,
    )[1]
)
status = call(
    url,
    "POST",
    "/v1/trees/t/nodes",
    {"nodes": [node(first + 1, first, ("log", "x" * 100_000))]},
    auth,
    timeout=45,
)[0]
waited = time.time() - left
said = (
    f"after the reader had left, a 100 KB append took {waited:.1f} s (status {status}), a revoked token worked for {revoked.result():.1f} s, "
    f"and the node used {cpu(c, 'ingest0') - used:.0f} s of CPU and {c.mib('ingest0')} MiB of 256"
)
print(said)
verdict(waited > 10 or revoked.result() > 10, said)
