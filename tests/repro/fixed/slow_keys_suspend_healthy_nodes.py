"""One key in eight takes the store 2 s, as when one of its shards is busy. Six equal ingest nodes are lightly loaded.

Expected: the slowness is the store's, and moving partitions cures nothing, so at most one node is ever suspended. With one busy
store among 32, up to 25 of 56 healthy nodes were suspended at once, and appends fell to a thirtieth.
"""

import zlib

from rig_store import *

c = Cluster(*SMALL)
c.stop("ingest0")
is_busy = threading.Event()


def answer(method, path, _):
    key = path.split("?")[0]
    if is_busy.is_set() and "/members/" not in key and zlib.crc32(key.encode()) % 8 == 0:
        time.sleep(2)


nodes = [Node("ingest", "s3://rootline", Proxy(c.url("store0"), answer).url) for _ in range(6)]
time.sleep(3)
must(nodes[0].url, "PUT", "/v1/trees/t?partitions=12")
end = time.time() + 60


def write(url):
    parent, id = None, stream(url, "t")
    while time.time() < end:
        append(url, "t", [node(id, parent, ("log", "step"))])
        parent, id = id, id + 1


pool = ThreadPoolExecutor(24)
writers = [pool.submit(write, nodes[i % 6].url) for i in range(24)]
time.sleep(5)
is_busy.set()
urls, suspended, most = {n.url for n in nodes}, set(), 0
while time.time() < end:
    away = urls - {member["url"] for member in must(c.url("query0"), "GET", "/v1/status")["members"]}
    suspended, most = suspended | away, max(most, len(away))
    time.sleep(0.3)
[writer.result() for writer in writers]
takeovers = sum(n.said().count("took a partition over") for n in nodes)
print(
    f"{len(suspended)} of 6 nodes were suspended, at most {most} at once; {takeovers} takeovers of 12 partitions"
)
verdict(len(suspended) > 1, f"a slow part of the store had {len(suspended)} healthy nodes suspended")
