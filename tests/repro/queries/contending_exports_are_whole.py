"""Six clients, some of which pause, export nodes whose JSON is several times what a stream may keep.

So parts are dropped and made again. Expected: each client gets what one gets alone.
"""

import hashlib
from concurrent.futures import ThreadPoolExecutor

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
query = c.url("query0")
must(query, "PUT", "/v1/trees/t")
first = stream(query, "t")
for i in range(3):
    events = [("dump", os.urandom(2 << 20).hex()) for _ in range(6)]
    append(query, "t", [node(first + i, first + i - 1 if i else None, *events)])


def export(pause):
    connection, pieces = http.client.HTTPConnection(query[7:], timeout=120), []
    give_up = time.time() + 100
    connection.request("GET", "/v1/trees/t/export")
    # One caller has only so many places for exports.
    while (reply := connection.getresponse()).status == 429 and time.time() < give_up:
        print("refused:", reply.read())
        time.sleep(0.25)
        connection.request("GET", "/v1/trees/t/export")
    assert reply.status == 200, reply.read()
    while piece := reply.read(3_000_000):
        pieces.append(piece)
        time.sleep(pause)
    nodes = json.loads(b"".join(pieces))["nodes"]
    return sorted(hashlib.sha256(json.dumps(n).encode()).hexdigest() for n in nodes)


alone = export(0)
together = list(ThreadPoolExecutor(6).map(export, [0, 0, 0.05, 0.1, 0.3, 0.5]))
verdict(len(alone) != 3 or any(got != alone for got in together), "exports that contend differ")
