"""The store denies the levels' files while a tree gets a few bursts of appends. The idle tree's builder then never rests.

It writes the levels' manifest as fast as the store answers, until the files are back or `verify --repair` runs. 0.5.0 goes quiet.

Promise: a builder pauses between its tries of what it cannot read.
Expected: a few writes of the manifest in 10 s.
--control hides no file."""

# By hand: the windows of a merge take minutes.

from rig_arrow import chain
from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, store, requests = c.url("ingest0"), c.url("store0"), []
c.stop("compact0", signal.SIGTERM)


def hide(method, path, headers):
    requests.append((method, path))
    is_read = method == "GET" and "?" not in path and headers.get("range") != "bytes=0-0"
    if is_read and "/runs/data/" in path and "--control" not in sys.argv:
        return s3_error(404, "NoSuchKey", "The specified key does not exist.")


Node("compact", "s3://rootline", Proxy(store, hide).url)
must(ingest, "PUT", "/v1/trees/t?partitions=1")
for _ in range(20):
    chain(ingest, "t", 30_000)
    time.sleep(9)
time.sleep(20)
requests.clear()
time.sleep(10)
writes = sum(method == "PUT" and "/runs/manifest" in path for method, path in requests)
said = f"in 10 s an idle tree's builder made {len(requests)} requests, and wrote the levels' manifest {writes} times"
print(said)
verdict(writes > 30, said)
