"""One caller keeps 32 long counts going on its own tree. Another asks for the outcomes of a path in another tree.

Expected (operating.md): "a greedy script always leaves room for others", so the second caller's question gets through.
"""

from rig_arrow import *

c = Cluster(*SMALL)
ingest, query, N = c.url("ingest0"), c.url("query0"), 1_000_000
for tree in ("big", "other"):
    must(ingest, "PUT", f"/v1/trees/{tree}")
root = chain(ingest, "big", 1)
put(ingest, "big", stream(ingest, "big"), np.full(N, signed(root)), "crash")
leaf = (
    chain(
        ingest,
        "other",
        200_000,
        kinds=["log" if i % 1000 else "crash" for i in range(200_000)],
        bodies=[os.urandom(20).hex().encode() for _ in range(200_000)],
    )
    + 199_999
)
settle(query, "big"), settle(query, "other")
outcomes = lambda: run(
    "outcomes", "other", leaf, "--ids", "--kinds", "crash", "--url", query, "--format", "json"
)
assert outcomes()[0] == 0


def heavy():
    while True:
        call(
            query,
            "GET",
            "/v1/trees/big/counts?kinds=crash&not_preceded_by=crash",
            headers={"Rootline-Caller": "script"},
            timeout=120,
        )
        time.sleep(0.05)


for _ in range(32):
    threading.Thread(target=heavy, daemon=True).start()
time.sleep(3)
began = time.time()
code, said = outcomes()
print(f"beside the script: exit {code} after {time.time() - began:.0f} s: {said[-160:]}")
verdict(code, "one caller holds all the places for scans")
