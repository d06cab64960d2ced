"""The levels' files are deleted while a tree gets bursts of appends. `verify --repair` mends it, but claims stay for ever.

Promise L8: once work and faults end, nothing is left to do.
Expected: the levels' manifest has no claim.
--control stops the compact node for the repair."""

# By hand: the windows take two minutes, and it is a race.

from rig_arrow import chain, settle
from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, store, is_over = c.url("ingest0"), c.url("store0"), threading.Event()
c.stop("compact0", signal.SIGTERM)


def lose(method, path, headers):
    is_read = method == "GET" and "?" not in path and headers.get("range") != "bytes=0-0"
    if is_read and "/runs/data/" in path and not is_over.is_set():
        call(store, "DELETE", path)


proxy = Proxy(store, lose)
compact = Node("compact", "s3://rootline", proxy.url).process
must(ingest, "PUT", "/v1/trees/t?partitions=1")
for _ in range(16):
    chain(ingest, "t", 30_000)
    time.sleep(8)
is_over.set()
if "--control" in sys.argv:
    compact.terminate()
    compact.wait()
code, said = run("verify", "t", "--repair", "--store", "s3://rootline", "--endpoint", store)
assert code == 0, said
if "--control" in sys.argv:
    Node("compact", "s3://rootline", proxy.url)
assert settle(ingest, "t")
time.sleep(20)
key = next(key for key in objects(store) if key.endswith("runs/manifest"))
with open(c.dir + "/manifest", "wb") as file:
    file.write(call(store, "GET", "/rootline/" + key)[1])
code, manifest = run("inspect", file.name)
assert code == 0, manifest
claims = manifest.count("holder: ")
verdict(claims, f"a repaired, settled tree has {claims} claims")
