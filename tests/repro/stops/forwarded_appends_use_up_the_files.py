"""M5, M10: "clients never keep out calls between nodes", but clients within the limit on connections use up a node's files.

A node keeps two thirds of its open files for connections: 682 of 1,024. 670 writers append through it, as behind a load
balancer. Each forwarded append opens one more connection, so the node runs out of files: calls to other nodes fail
with "Too many open files", which can also stop it from accepting. Nothing is refused with 429.

Cause: server/src/serve.rs, `config`, leaves a third of the files for the store and other nodes, but
transport/peers.rs allows 16,000 calls to each node whatever that limit is.

Expected: no "Too many open files". --control has 200 writers.
"""

import asyncio
import functools
import operator
import resource

from rig import *

FILES, WRITERS = 1024, 200 if "--control" in sys.argv else 670
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
c = Cluster("--ingest", "2", "--query", "1", "--compact", "1", "--memory", "1GiB")
c.stop("query0", signal.SIGTERM)
c.procs["query0"]["command"] = [
    "sh",
    "-c",
    f'ulimit -n {FILES}; exec "$@"',
    "sh",
    *c.procs["query0"]["command"],
]
c.start("query0")
must(c.url("ingest0"), "PUT", "/v1/trees/t")
firsts = list(ThreadPoolExecutor(128).map(lambda _: stream(c.url("ingest0"), "t"), range(WRITERS)))
end = time.time() + 15


async def write(id):
    replies, writer = [], None
    while time.time() < end:
        body = json.dumps({"nodes": [node(id, None)]}).encode()
        try:
            if not writer:
                reader, writer = await asyncio.open_connection(*c.url("query0")[7:].split(":"))
            writer.write(
                f"POST /v1/trees/t/nodes HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n".encode()
                + body
            )
            head = (await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 15)).lower()
            data = await reader.readexactly(int(head.split(b"content-length: ")[1].split(b"\r")[0]))
            id += head[9:12] == b"200"
            replies.append(b"Too many open files" in data)
        except (TimeoutError, OSError, EOFError):
            writer = writer and writer.close()
        await asyncio.sleep(0.05)
    writer and writer.close()
    return replies


async def main():
    return functools.reduce(operator.iadd, await asyncio.gather(*map(write, firsts)), [])


replies = asyncio.run(main())
log = open(c.dir + "/logs/query-0.log").read()
said = f"{sum(replies)} of {len(replies)} appends failed for want of files; the node logged that {log.count('Too many open files')} times, and could not accept {log.count('cannot accept')} times"
print(said)
verdict("Too many open files" in log, said)
