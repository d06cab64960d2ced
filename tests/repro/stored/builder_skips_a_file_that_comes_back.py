"""A data file is missing while the levels are built, and then comes back. The levels lacked its spans until `verify --repair`.

Promise R14: once the object is back, `verify` finds the tree sound. No answer is wrong.
Cause: levels/build leaves out the nodes of blocks that it cannot read, so that one damaged file does not stop the levels, and keeps no note of them.
Expected: `verify` exits with 0, and again once the levels have stopped lagging, when they have spans.
--control hides no file."""

from rig_arrow import settle
from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, store = c.url("ingest0"), c.url("store0")
c.stop("compact0", signal.SIGTERM)
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a = stream(ingest, "t")
for start in range(0, 40_000, 200):
    batch = [node(a + n, a + n - 1 if n else None, ("log", "step")) for n in range(start, start + 200)]
    append(ingest, "t", batch)
is_back = threading.Event()


def hide(method, path, headers):
    is_first_byte = {name.lower(): value for name, value in headers.items()}.get("range") == "bytes=0-0"
    is_hidden = method == "GET" and "/0/data/" in path and not is_first_byte and "--control" not in sys.argv
    if is_hidden and not is_back.is_set():
        return s3_error(404, "NoSuchKey", "The specified key does not exist.")


Node("compact", "s3://rootline", Proxy(store, hide).url)
wait_for(lambda: c.verify("t")[0], 60)
is_back.set()
time.sleep(10)
code, said = c.verify("t")
print(said[-300:])
has_settled, later = settle(ingest, "t"), c.verify("t")[0]
spans = must(ingest, "GET", "/v1/trees/t/status")["levels"][0]["spans"]
verdict(
    code or later or not has_settled or not spans,
    f"with every file back, verify exits with {code} and then {later}; {spans} spans, settled: {has_settled}",
)
