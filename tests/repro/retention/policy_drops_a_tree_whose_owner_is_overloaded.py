"""A policy drops a tree whose writer never stopped, because other trees' uploads keep its owner full.

Promises B1, B7, E7 and docs/guides/retention.md#policies: time counts only while "its owners could take an append. A batch
that reaches its owner starts the time anew even if it is refused." Writers of another tree upload large batches over
slow links. The tree's own writer sends its batch straight to the only ingest node, gets 429, and tries again.

Cause: `append` in crates/server/src/routes/appends.rs refuses the batch before `Ingest::run_here` notes `last_batch`,
and `Membership::is_on_duty_since` does not ask whether the node has refused appends.

Right result: the tree keeps its nodes. With --control nobody else uploads.
"""

import socket

from rig_retention import *

AFTER, UPLOADS = 8, 0 if CONTROL else 60
c = Cluster(*SMALL, *INSTANT, "--memory", "256MiB")
url, query, done = c.url("ingest0"), c.url("query0"), threading.Event()
ids = campaign(url)
must(url, "PUT", "/v1/trees/other?partitions=1")


def upload(next_id):
    """Sound batches of 4 MB, each of which takes about 20 s."""
    host, port = url[7:].split(":")
    while not done.wait(0.05):
        body = json.dumps({"nodes": [node(next_id, None, ("log", "x" * 4_000_000))]}).encode()
        head = (
            f"POST /v1/trees/other/nodes HTTP/1.1\r\nHost: {url[7:]}\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        with suppress(OSError), socket.create_connection((host, int(port)), 30) as link:
            link.sendall(head.encode() + body[:2_000_000])
            for at in range(2_000_000, len(body), 10_000):
                done.wait(0.1)
                link.sendall(body[at : at + 10_000])
            next_id += b" 200 " in link.recv(100)


for first in [stream(url, "other") for _ in range(UPLOADS)]:
    threading.Thread(target=upload, args=[first], daemon=True).start()
do("retain", "t", "--after", acting_after(AFTER), "--drop", "--url", query)
began, statuses = time.monotonic(), []
while time.monotonic() - began < 4 * AFTER and 404 not in statuses:
    batch = {"nodes": [node(ids[-1] + 1, ids[0], ("log", "x" * 4_000_000))]}
    statuses.append(call(url, "POST", "/v1/trees/t/nodes", batch)[0])
    if statuses[-1] == 200:
        ids.append(ids[-1] + 1)
    time.sleep(0.3)
found = described(query)
done.set()
print({status: statuses.count(status) for status in statuses})
assert CONTROL or 429 in statuses, "the owner was never full"
verdict(
    found["nodes"] < len(ids),
    f"the owner answered {statuses.count(429)} batches with 429, and then the tree was {found['state']}"
    f" with its {len(ids)} acknowledged nodes",
)
