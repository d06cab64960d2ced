"""The store fails over to a replica that lacks acknowledged nodes, under two Python writers and an import.

Expected: each writer soon ends with a final error that says what to do, also one whose stream the replica lacks.
The import sends the lost nodes again."""

import contextlib
import itertools

import rootline
from rig_gateway import *

ROWS = 40_000
c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
query, gateway = c.url("query0"), Gateway(c)
with open(file := c.dir + "/edges.csv", "w") as edges:
    edges.writelines(["key,parent_key\n", "k0,\n", *(f"k{n},k{n // 2}\n" for n in range(1, ROWS))])


def nodes(name):
    status, body, _ = final(query, "GET", f"/v1/trees/{name}")
    return json.loads(body)["nodes"] if status == 200 else 0


def save_one(writer):
    writer.wait_durable(writer.append(None))


def ration(method, path, headers):
    if path == "/v1/trees/i/nodes":
        number = next(batches)
        wait_for(lambda: number < allowed, 600, 0.05)
    # A proven hint would lead the import round this proxy.
    if "/proof" in path:
        return 404, b""
    status, body, replied = call(query, method, path, headers.body, dict(headers))
    whole = {name.lower(): value for name, value in replied.items() if name.lower() != "transfer-encoding"}
    return status, body, {**whole, "content-length": len(body)}


tree, batches, allowed = rootline.Client(query).create_tree("t"), itertools.count(), 0
command = [BIN, "import", "i", file, "--url", Proxy(query, ration).url]
importing = subprocess.Popen(command, env=KEYS, stderr=subprocess.PIPE, text=True)
atexit.register(importing.kill)
early = tree.writer()
save_one(early)
assert wait_for(lambda: nodes("i--rootline-copies"), 120)
gateway.replicate()
allowed, late = 1, tree.writer()
save_one(early), save_one(late)
assert wait_for(lambda: nodes("i"), 120)

for name in gateway.nodes:
    c.stop(name)
gateway.store = gateway.replica
gateway.restart_nodes()
allowed = float("inf")

defects = []
for writer, advice in [(early, "a new writer"), (late, "a new stream")]:
    try:
        save_one(writer)
        defects.append("a writer has gone on")
    except rootline.RootlineError as error:
        print(error)
        if error.retryable or advice not in str(error):
            defects.append(f"a writer says: {error}")
        with contextlib.suppress(rootline.RootlineError):
            writer.close()
        writer.abandon()
said = importing.communicate(timeout=300)[1]
if importing.returncode or nodes("i") != ROWS:
    defects.append(f"the import has left {nodes('i')} nodes, and says: {said}")
verdict(defects, "; ".join(defects))
