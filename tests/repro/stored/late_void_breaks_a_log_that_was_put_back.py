"""A slot is lost, and `rootline recover` fails while its swap of the manifest is on its way. The operator puts the slot back instead.
Appends resume, and then the swap lands.

Promise B1.

Expected: a node that was acknowledged meanwhile can be read.
--control drops the late write."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
store, url = c.url("store0"), c.url("ingest0")
c.stop("query0")
c.stop("compact0")
must(url, "PUT", "/v1/trees/t?partitions=1")
first = stream(url, "t")
for n in range(3):
    append(url, "t", [node(first + n, None, ("log", "before"))])
c.stop("ingest0")
kept = lose(store, stored_slots(store)[-3])

late = []


def answer(method, path, headers):
    if method == "PUT" and path.endswith("/0/manifest"):
        late.append((method, path, headers.body, dict(headers)))
        return s3_error(503, "ServiceUnavailable", "The request has timed out.")


code, said = recover(Proxy(store, answer).url)
assert code == 75, said
put_back(store, kept)
assert c.verify("t")[0] == 0

c.start("ingest0")
new = stream(url, "t")
append(url, "t", [node(new, None, ("crash", "after"))])
if "--control" not in sys.argv:
    call(store, *late[-1])
c.stop("ingest0")
c.start("query0")
status, body, _ = call(c.url("query0"), "GET", f"/v1/trees/t/nodes/{new}/path")
print(status, body[:300].decode(), c.verify("t"), sep="\n")
verdict(status != 200, f"the path of an acknowledged node gives {status}")
