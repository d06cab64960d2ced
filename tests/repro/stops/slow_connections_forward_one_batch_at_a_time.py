"""Sixteen writers each send a batch of 2 MB through a query node. Each connection to the owner carries 800 kB/s, and the link any number of them.

With 0.5.1 all are saved in 3 s. Now they go one at a time, and most get 503 after 14 s, "the link is too slow", while it is nearly idle.

Promise B7 allows refusals under overload or outage, and here is neither. CHANGELOG.md: forwarded batches are saved at the link's rate.
Cause: the width grows only with an arrival within 2 s (crates/engine/cluster/src/cluster/forwards.rs, `Passage::drop`). If one batch alone takes longer, a second is never tried beside it.

Expected: all are saved at the first try. --control does not limit the connections.
"""

from rig_cut import *

BATCHES, BYTES, RATE = 16, 2_000_000, 1e9 if "--control" in sys.argv else 800e3
c = Cluster(*SMALL, *INSTANT, "--memory", "2GiB")
query, port = c.url("query0"), int(c.url("ingest0").split(":")[2])
listener = socket.create_server(("127.0.0.1", 0), backlog=512)


def copy_slowly(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(16384):
            target.sendall(data)
            time.sleep(len(data) / RATE)
    close(source, target)


def forward():
    while True:
        with contextlib.suppress(OSError):
            pair = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            threading.Thread(target=copy_slowly, args=pair, daemon=True).start()
            threading.Thread(target=copy, args=pair[::-1], daemon=True).start()


def send(first):
    batch = {"nodes": [node(first, None, ("log", os.urandom(BYTES // 2).hex()))]}
    return call(query, "POST", "/v1/trees/t/nodes", batch)[0]


c.stop("ingest0", signal.SIGTERM)
c.procs["ingest0"]["command"] += ["--advertise", f"http://127.0.0.1:{listener.getsockname()[1]}"]
threading.Thread(target=forward, daemon=True).start()
c.start("ingest0")
must(query, "PUT", "/v1/trees/t")
firsts, began = [stream(query, "t") for _ in range(BATCHES)], time.time()
statuses = list(ThreadPoolExecutor(BATCHES).map(send, firsts))
said = f"{statuses.count(200)} of {BATCHES} batches were saved, and {statuses.count(503)} got 503, in {time.time() - began:.0f} s"
print(said)
verdict(statuses.count(200) < BATCHES, said)
