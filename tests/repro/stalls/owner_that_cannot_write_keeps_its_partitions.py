"""An owner that can write nothing keeps its partitions for 20 s if it also answers queries, and all their appends wait.

One of three ingest nodes loses the store's writes: each PUT's connection is closed, while reads go on. It is also asked for counts of other
trees, so that it makes over 500 reads a second. Appends to its partitions then wait for about 21 s. If another node gets those queries,
the same fault costs about 4 s.

Promise: docs/internals/testing.md, "appends must resume within 3 s of a single kill, and within 5 s otherwise" (F3). ownership.md says
that a member which makes no progress at the store is suspended, and grants 20 s only to an owner whose commits are prompt.

Cause: `Probing::report` in crates/engine/cluster/src/cluster/membership/progress.rs sets `gets_on` if the store has given the node 500
answers a second, and counts reads for that although it is a write that stalls. `Watch::by_progress` in detector.rs then calls the node
only `Doubtful` until `STEADY_AFTER`, which is 20 s.

Right result: appends resume within 5 s. The verdict allows 10, for a busy machine. --control sends the queries to a healthy ingest node.
"""

# Open: owner that cannot write keeps its partitions
# By hand: it times something, or takes much of the machine
import asyncio

from rig import *

c = Cluster("--ingest", "3", "--query", "1", "--compact", "1")
store, state = c.url("store0"), {"cut": False, "reads": 0}


async def relay(reader, writer):
    """Passes bytes on. While it is cut, it closes each connection on which a write begins."""
    try:
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", int(store.rpartition(":")[2]))
    except OSError:
        return writer.close()

    async def pump(source, sink, is_request):
        with suppress(OSError):
            while data := await source.read(1 << 16):
                if is_request and state["cut"] and data.startswith(b"PUT "):
                    break
                state["reads"] += is_request and data.startswith(b"GET ")
                sink.write(data)
                await sink.drain()
        writer.close()
        far_writer.close()

    await asyncio.gather(pump(reader, far_writer, True), pump(far_reader, writer, False))


loop = asyncio.new_event_loop()
port = (
    loop.run_until_complete(asyncio.start_server(relay, "127.0.0.1", 0, backlog=2048))
    .sockets[0]
    .getsockname()[1]
)
threading.Thread(target=loop.run_forever, daemon=True).start()
c.stop("ingest0", signal.SIGTERM)
owner = c.procs["ingest0"]
changed = json.loads(
    json.dumps({name: owner[name] for name in ("command", "env")}).replace(store, f"http://127.0.0.1:{port}")
)
owner.update(changed)
c.start("ingest0")

well, waits, pending, going = c.url("query0"), [], {}, [True]
must(well, "PUT", "/v1/trees/t")
asked = c.url("ingest1" if "--control" in sys.argv else "ingest0")


def writer(id):
    while going:
        began = pending[id >> 32] = time.time()
        while (
            call(well, "POST", "/v1/trees/t/nodes", {"nodes": [node(id, None, ("log", "x"))]}, timeout=0.5)[0]
            != 200
        ):
            time.sleep(0.05)
        waits.append((began, time.time()))
        id += 1
        time.sleep(0.2)


def reader(name):
    must(well, "PUT", f"/v1/trees/{name}?partitions=1")
    append(well, name, [node(stream(well, name), None, ("crash", "x"))])
    while going:
        call(asked, "GET", f"/v1/trees/{name}/counts?kinds=crash", timeout=5)


for _ in range(16):
    threading.Thread(target=writer, args=(stream(well, "t"),), daemon=True).start()
for n in range(30):
    threading.Thread(target=reader, args=(f"other-{n}",), daemon=True).start()
time.sleep(25)
assert c.url("ingest0") in json.dumps(must(well, "GET", "/v1/trees/t/status")["partitions"]), (
    "it owns nothing"
)

began, reads = time.time(), state["reads"]
state["cut"] = True
time.sleep(5)
reads = (state["reads"] - reads) / 5
time.sleep(25)
state["cut"] = False
time.sleep(5)
going.clear()
waits += [(start, time.time()) for start in pending.values()]
pause = max(end - max(start, began) for start, end in waits if end > began)
print(f"the owner made {reads:.0f} reads a second; appends waited up to {pause:.1f} s")
verdict(pause > 10, f"appends waited {pause:.1f} s for an owner that could not write, where 5 s are promised")
