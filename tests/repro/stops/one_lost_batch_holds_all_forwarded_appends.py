"""One connection from a query node to the owner falls silent under a batch of 1.5 MB. All others work, and so do new ones.

Another writer's large batch through that query node then gets 503 after 14 s, and appends of 8 kB wait behind it. With 0.5.1 only that batch waited.

Promise F6: a broken link between two nodes costs little time.
Cause: a batch on its way fills the width, and a second may go beside it only up to 1 MiB, or while fewer than two are on their way
(crates/engine/cluster/src/cluster/forwards.rs, `admit`). Nothing ever takes a batch for lost.

Expected: each other append is saved within 8 s. --control loses nothing.
"""

from rig_cut import *

c = Cluster(*SMALL, *INSTANT, "--memory", "2GiB")
query, port = c.url("query0"), int(c.url("ingest0").split(":")[2])
listener, to_lose, has_lost = socket.create_server(("127.0.0.1", 0)), [], threading.Event()


def copy_until_lost(source, target):
    is_lost = False
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if to_lose and len(data) > 30_000:
                is_lost = to_lose.pop()
                has_lost.set()
            if not is_lost:
                target.sendall(data)
    close(source, target)


def forward():
    while True:
        with contextlib.suppress(OSError):
            pair = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            threading.Thread(target=copy_until_lost, args=pair, daemon=True).start()
            threading.Thread(target=copy, args=pair[::-1], daemon=True).start()


def send(size):
    batch = {"nodes": [node(stream(query, "t"), None, ("log", os.urandom(size // 2).hex()))]}
    began = time.time()
    return call(query, "POST", "/v1/trees/t/nodes", batch)[0], round(time.time() - began, 1)


c.stop("ingest0", signal.SIGTERM)
c.procs["ingest0"]["command"] += ["--advertise", f"http://127.0.0.1:{listener.getsockname()[1]}"]
threading.Thread(target=forward, daemon=True).start()
c.start("ingest0")
must(query, "PUT", "/v1/trees/t")
append(query, "t", [node(stream(query, "t"), None)])
if "--control" not in sys.argv:
    to_lose.append(True)
    threading.Thread(target=send, args=[1_500_000], daemon=True).start()
    assert has_lost.wait(20)
pool = ThreadPoolExecutor(8)
large = pool.submit(send, 1_500_000)
time.sleep(0.5)
replies = [*pool.map(send, [8000] * 4), large.result()]
print(replies)
verdict(any(status != 200 or took > 8 for status, took in replies), f"the other appends got {replies}")
