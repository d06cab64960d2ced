"""K41. The store answers all of one owner's writes 3 s late. If that node also answers queries, its appends wait for far over 5 s.

There are three ingest nodes, and sixteen writers in one tree. The writes of one node take effect at once, and their replies come 3 s late.
That node is also asked for counts of other trees, as any node may be. Without those queries it is suspended after about 3 s.

Promises: F3 (appends resume within 5 s of any single fault) and F24 (a slow owner gives its partitions up).
Cause: `Probing::report` in crates/engine/cluster/src/cluster/membership/progress.rs takes 500 answers a second, reads included, to mean that
the node is only busy. `by_progress` in detector.rs then spares it for 20 s. Only the rule for lagging owners is left, which needs whole slots.
Right result: no append waits for over 5 s; the script allows 5.9, just under one late commit. --control asks a healthy node for the counts.
"""

# Open: owner whose writes are answered late holds appends
# By hand: it times something, or takes much of the machine
import asyncio

from rig_doors import *
from rig_log import reroute

c = Cluster("--ingest", "3", "--query", "1", "--compact", "1", "--memory", "2GiB")
store_port, is_late = int(c.url("store0").rpartition(":")[2]), threading.Event()


async def relay(near_reader, near_writer):
    try:
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", store_port)
    except OSError:
        return near_writer.close()
    owes_delay = False

    async def pump(source, sink):
        nonlocal owes_delay
        with suppress(OSError):
            while data := await source.read(1 << 16):
                if sink is far_writer:
                    owes_delay |= data.startswith(b"PUT ") and is_late.is_set()
                elif owes_delay:
                    owes_delay = False
                    await asyncio.sleep(3)
                sink.write(data)
                await sink.drain()
        near_writer.close()
        far_writer.close()

    await asyncio.gather(pump(near_reader, far_writer), pump(far_reader, near_writer))


loop = asyncio.new_event_loop()
server = loop.run_until_complete(asyncio.start_server(relay, "127.0.0.1", 0, backlog=2048))
threading.Thread(target=loop.run_forever, daemon=True).start()
c.stop("ingest1", signal.SIGTERM)
reroute(c, "ingest1", f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
c.start("ingest1")
url, asked, waits, has_ended = c.url("query0"), c.url("ingest2" if CONTROL else "ingest1"), [], False
must(url, "PUT", "/v1/trees/t?partitions=8")


def write(id):
    while not has_ended:
        since = time.time()
        append(url, "t", [node(id, None, ("log", "step"))])
        waits.append((time.time() - since, since))
        id += 1
        time.sleep(0.2)


def read(tree):
    must(url, "PUT", f"/v1/trees/{tree}?partitions=1")
    append(url, tree, [node(stream(url, tree), None, ("crash", "boom"))])
    while not has_ended:
        call(asked, "GET", f"/v1/trees/{tree}/counts?kinds=crash", timeout=5)


pool = ThreadPoolExecutor(60)
work = [pool.submit(write, stream(url, "t")) for _ in range(16)] + [
    pool.submit(read, f"other-{n}") for n in range(40)
]
try:
    time.sleep(20)
    assert c.url("ingest1") in json.dumps(must(url, "GET", "/v1/trees/t/status")["partitions"]), (
        "the late node owns nothing"
    )
    began = time.time()
    is_late.set()
    time.sleep(30)
finally:
    has_ended = True
for each in work:
    each.result(90)
waits = [(wait, since) for wait, since in waits if since + wait > began]
print(
    "(second after the fault, wait) of the long appends:",
    sorted({(round(s - began), round(w, 1)) for w, s in waits if w > 2.5}),
)
verdict(max(waits)[0] > 5.9, f"an append waited {max(waits)[0]:.1f} s")
