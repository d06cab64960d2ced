"""Forty batches of 500 kB go through a query node to their owner, over a link that would carry them all in 20 s.

docs/internals/architecture.md: slowness is never answered with more load. Cause: a node forwarded all its clients' batches at once. They shared the link
evenly, each came slower than the 64 KiB/s that a body must keep, and all were cut and sent again.

Expected: at least half are saved in twice the time that the link needs. --control sends two at a time.
"""

import contextlib
import socket

from rig import *

BATCHES, BYTES, RATE, SECONDS = 40, 500_000, 1e6, 40
c = Cluster(*SMALL, *INSTANT, "--memory", "2GiB")
query, own = c.url("query0"), c.url("ingest0")
listener, link, free_at = socket.create_server(("127.0.0.1", 0), backlog=512), threading.Lock(), [0.0]
advertised = f"http://127.0.0.1:{listener.getsockname()[1]}"


def copy(source, target, is_limited):
    with contextlib.suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(4096):
            if is_limited:
                with link:
                    passed = free_at[0] = max(free_at[0], time.time() - 0.05) + len(data) / RATE
                time.sleep(max(0, passed - time.time()))
            target.sendall(data)
    for end in (source, target):
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def forward():
    while True:
        near = listener.accept()[0]
        with contextlib.suppress(OSError):
            far = socket.create_connection(("127.0.0.1", int(own.split(":")[2])))
            for ends in ((near, far, True), (far, near, False)):
                threading.Thread(target=copy, args=ends, daemon=True).start()


threading.Thread(target=forward, daemon=True).start()
c.stop("ingest0", signal.SIGTERM)
c.procs["ingest0"]["command"] += ["--advertise", advertised]
c.start("ingest0")
assert wait_for(lambda: advertised in [m["url"] for m in must(query, "GET", "/v1/status")["members"]], 30)
must(query, "PUT", "/v1/trees/t")
firsts = [stream(query, "t") for _ in range(BATCHES)]
end = time.time() + SECONDS


def is_saved(first):
    batch = {"nodes": [node(first, None, ("log", os.urandom(BYTES // 2).hex()))]}
    while time.time() < end:
        if call(query, "POST", "/v1/trees/t/nodes", batch, timeout=max(end - time.time(), 0.1))[0] == 200:
            return True
        time.sleep(0.2)
    return False


saved = sum(ThreadPoolExecutor(2 if "--control" in sys.argv else BATCHES).map(is_saved, firsts))
said = f"{saved} of {BATCHES} batches were saved in {time.time() - end + SECONDS:.0f} s"
print(said)
verdict(saved < BATCHES / 2, said)
