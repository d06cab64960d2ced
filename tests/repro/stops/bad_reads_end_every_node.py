"""Two seconds in which the store's replies are garbled end every busy node, each saying that the store was restored. No stored byte is wrong.

Promise F11: "Ten bad reads in a row give `corrupt`", which names the object (docs/internals/promises.md); F8: no process ends by itself.

Cause: store/witness.rs, Witness::judge, takes a witness that it cannot read (Code::Corrupt) for one that has gone back, and calls Store::has_lost.
The ten reads follow one another with no pause (store/mod.rs, read_in), so a burst of milliseconds is enough.

Expected: errors while it lasts, and nodes that serve afterwards.
--control has an outage of the same length."""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query = c.url("ingest0"), c.url("query0")
must(ingest, "PUT", "/v1/trees/t")
a = stream(ingest, "t")
append(ingest, "t", [node(a, None, ("log", "root"))])
time.sleep(1.5)
c.faults(**{"outage": True} if "--control" in sys.argv else {"corrupt_read_rate": 1})
threading.Timer(2, c.faults).start()
with ThreadPoolExecutor(2) as pool:
    pool.submit(call, ingest, "POST", "/v1/trees/t/nodes", {"nodes": [node(a + 1, a)]})
    pool.submit(call, query, "GET", "/v1/trees/t/counts")
time.sleep(5)
ended = [name for name in c.procs if not c.alive(name)]
for name in ended:
    print(name, open(f"{c.dir}/logs/{name[:-1]}-0.log").read().strip().splitlines()[-1][:170])
verdict(ended, f"2 s of bad reads ended {', '.join(ended)}")
