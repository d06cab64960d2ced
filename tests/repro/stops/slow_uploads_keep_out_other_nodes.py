"""M5 ("clients never keep out calls between nodes", "queries and appends never compete"): slow writers hold up everything.

4,000 writers on a congested link send small batches whose bodies take 6 s to arrive, which is allowed (M9), to a node
with --memory 256MiB. The node is nearly idle and its pools are not full, yet /healthz, a one-node path, and appends
that another node forwards each wait about 6 s before their first line is read.

Cause: server/src/transport/connections.rs, `serve_or_park`. Every new or parked connection queues for one of the
`waking` places (one for each 2 MiB), in one FIFO for appends, queries and other nodes. A request keeps its place until
its body has arrived, or for 500 ms, so 256 a second get in. Idle clients keep all the `unparked` places, so a new
connection from another node is parked, and queues again for each call.

Expected: all three stay prompt. --control sends each body at once, at the same rate of requests.
"""

import asyncio
import itertools
import resource

from rig import *

MEMORY, WRITERS, SECONDS, UPLOAD = "256MiB", 4000, 30, 6
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
c = Cluster("--ingest", "2", "--query", "1", "--compact", "1", *INSTANT, "--memory", MEMORY)
url = c.url("ingest1")
must(url, "PUT", "/v1/trees/t")
root = stream(url, "t")
append(url, "t", [node(root, None)])
firsts = list(ThreadPoolExecutor(64).map(lambda _: stream(url, "t"), range(WRITERS)))
opened = (call(url, "POST", "/v1/trees/t/streams") for _ in range(40))
owned = [
    itertools.count(int(json.loads(body)["first_id"]))
    for _, body, headers in opened
    if headers["Rootline-Route"] == url
]
forward = lambda ids: append(c.url("query0"), "t", [node(next(ids), root)])
statuses, end = {}, time.time() + SECONDS


async def write(number, id):
    await asyncio.sleep((UPLOAD + 1) * number / WRITERS)
    reader, writer = await asyncio.open_connection(*url[7:].split(":"))
    while time.time() < end:
        body = json.dumps({"nodes": [node(id, root, ("log", "x" * 2000))]}).encode()
        request = (
            f"POST /v1/trees/t/nodes HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n".encode()
            + body
        )
        early = 0 if "--control" in sys.argv else 1000
        writer.write(request[:early])
        await asyncio.sleep(UPLOAD)
        writer.write(request[early:])
        reply = (await reader.readuntil(b"\r\n\r\n")).lower()
        await reader.readexactly(int(reply.split(b"content-length: ")[1].split(b"\r")[0]))
        status = int(reply[9:12])
        statuses[status] = statuses.get(status, 0) + 1
        id += status == 200
        await asyncio.sleep(1)
    writer.close()


def median_wait(request):
    time.sleep(UPLOAD + 3)
    waits = []
    while time.time() < end:
        began = time.time()
        request()
        waits.append(time.time() - began)
        time.sleep(0.2)
    return sorted(waits)[len(waits) // 2]


async def main():
    await asyncio.gather(*(write(*writer) for writer in enumerate(firsts)))


used = cpu(c, "ingest1")
probes = ThreadPoolExecutor(3).map(
    median_wait,
    [
        lambda: call(url, "GET", "/healthz"),
        lambda: call(url, "GET", f"/v1/trees/t/nodes/{root}/path"),
        lambda: list(ThreadPoolExecutor(len(owned)).map(forward, owned)),
    ],
)
asyncio.run(main())
waits = list(probes)
said = "at the median /healthz took {:.2f} s, a path {:.2f} s, and 20 appends through another node {:.2f} s".format(
    *waits
)
print(
    f"the writers' replies: {statuses}; the node used {(cpu(c, 'ingest1') - used) / SECONDS:.1f} cores; {said}"
)
verdict(max(waits) > 2, said)
