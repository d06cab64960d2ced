"""M1: "an ingest node keeps even to 256 MiB under overload", but refused uploads take memory outside every pool.

6,000 writers each send one 2 MB batch at a legal 70 KB/s, and read the reply afterwards, as Python's http.client and
`requests` do. The pool lets about 30 in and refuses the rest at once. The node then reads and drops each refused body,
with about 70 KB of buffers for each connection, which nothing counts or bounds. 4,000 writers take it to 350 MiB.

Cause: server/src/transport/upload.rs, `Upload::drop`, discards on Hyper's buffers for as long as the body lasts. The
`waking` place that should bound those is given back after 500 ms (transport/connections.rs, `LONGEST_WAKING`).

Expected: at most a quarter over --memory. --control has as many writers, whose batches are small.
"""

import asyncio
import collections
import resource

from rig import *

MEMORY, WRITERS, PIECES, PAUSE = 256, 6000, 8, 4
PIECE = b" " * (10 if "--control" in sys.argv else 280_000)
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
c = Cluster(*SMALL, *INSTANT, "--memory", f"{MEMORY}MiB")
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t")
firsts = list(ThreadPoolExecutor(64).map(lambda _: stream(url, "t"), range(WRITERS)))


async def write(number, id):
    await asyncio.sleep(
        PAUSE * number / WRITERS + (PAUSE * PIECES * number / WRITERS if "--control" in sys.argv else 0)
    )
    reader, writer = await asyncio.open_connection(*url[7:].split(":"))
    body = json.dumps({"nodes": [node(id, None)]}).encode()
    writer.write(
        f"POST /v1/trees/t/nodes HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body) + PIECES * len(PIECE)}\r\n\r\n".encode()
        + body
    )
    try:
        for piece in range(PIECES):
            await asyncio.sleep(PAUSE * (piece > 0 and "--control" not in sys.argv))
            writer.write(PIECE)
            await writer.drain()
        return (await reader.readline())[9:12].decode(), writer
    except OSError:
        return "broken", writer


async def main():
    return collections.Counter(
        status for status, _ in await asyncio.gather(*(write(*writer) for writer in enumerate(firsts)))
    )


statuses, peak = asyncio.run(main()), c.mib("ingest0")
said = f"{WRITERS} writers took the ingest node to {peak} MiB of --memory {MEMORY}MiB"
print(dict(statuses), said)
verdict(peak > 1.25 * MEMORY, said)
