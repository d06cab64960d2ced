"""A client behind a balancer has an uplink of 300 KB/s, over four times the 64 KiB/s that a node asks of a body.

`import` and the Python writer each send 8 batches of 2 MiB at once. Each batch so gets 37 KB/s, and the node refuses them all
with 503, again and again. Not one node is ever saved, however often the command is run.

Promise: I1, I15, P5 (cli.md: after 75 "the same command may succeed later", and "a second run continues an interrupted one").
Cause: crates/cli/src/import/upload.rs, `send`, and python/src/rootline/outbox.py: only `overloaded` holds later batches back
(crates/client/src/transport/mod.rs, `call`; `Outbox._try_again`). After "slower than 64 KiB/s" all eight start over together.
Expected: some nodes are saved within 100 s. One batch alone takes 7 s.
--control: the link has 3 MB/s.
"""

import asyncio
import random
import socket

from rig import *

RATE = 3_000_000 if "--control" in sys.argv else 300_000
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")


def link():
    """Its connections share RATE upwards. Like any balancer that hides the nodes, it passes no hint on."""
    listener = socket.create_server(("127.0.0.1", 0))
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)

    async def serve():
        wire = asyncio.Lock()

        async def copy(source, sink, is_up):
            try:
                while data := await source.read(8192):
                    if is_up:
                        async with wire:
                            await asyncio.sleep(len(data) / RATE)
                    sink.write(data if is_up else data.replace(b"rootline-route", b"x-hidden-route"))
                    await sink.drain()
            except OSError:
                pass
            sink.close()

        async def connect(reader, writer):
            from_node, to_node = await asyncio.open_connection("127.0.0.1", int(url.split(":")[2]))
            await asyncio.gather(copy(reader, to_node, True), copy(from_node, writer, False))

        await (await asyncio.start_server(connect, sock=listener, limit=8192)).serve_forever()

    threading.Thread(target=lambda: asyncio.run(serve()), daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


bodies = [random.randbytes(100).hex() for _ in range(100_000)]
open(c.dir + "/e.csv", "w").write(
    "key,parent_key,kind,body\n" + "".join(f"k{i},,log,{body}\n" for i, body in enumerate(bodies))
)
open(c.dir + "/w.py", "w").write("""
import sys, rootline
with rootline.Client(sys.argv[1], retry_for=600).tree("python").writer() as w:
    for i in range(100_000):
        w.append(None, [("log", "x" * 200)])
""")
for tree in ("import", "python"):
    must(url, "PUT", f"/v1/trees/{tree}")
senders = [
    subprocess.Popen([BIN, "import", "import", c.dir + "/e.csv", "--retry-for", "600", "--url", link()]),
    subprocess.Popen([sys.executable, c.dir + "/w.py", link()]),
]
saved = lambda: {tree: must(url, "GET", f"/v1/trees/{tree}")["nodes"] for tree in ("import", "python")}
wait_for(lambda: all(saved().values()), 100)
print(counts := saved())
for sender in senders:
    sender.kill()
verdict(
    not all(counts.values()),
    "no node was saved in 100 s by " + " or ".join(name for name in counts if not counts[name]),
)
