"""The coordinator cannot call the only ingest node, and appends go on. That node is stopped with SIGTERM, and started again at its address.

Every append then gets 503 "no ingest node is running", for as long as that one link is cut.

Promise F6, and architecture.md: the last of its role is left its work, and "so is its next life at that address".
Cause: a node that leaves gives up its seat, and coordinator.rs, `seat_newcomers`, seats a node that it cannot call only as the heir of a seat.

Expected: appends resume after the restart. --control kills the node instead.
"""

# Open: Appends stop if the only ingest node is restarted with SIGTERM while the coordinator cannot call it.

import contextlib
import glob
import socket

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "256MiB")
query, own = c.url("query0"), c.url("ingest0")
listener, coordinators, is_cut = socket.create_server(("127.0.0.1", 0)), [], False


def is_coordinators(port):
    rows = [line.split() for line in open("/proc/net/tcp")][1:]
    sockets = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}")}
    for file in glob.glob(f"/proc/{c.procs['compact0']['pid']}/fd/*"):
        with contextlib.suppress(OSError):
            if os.readlink(file) in sockets:
                return True
    return False


def close(*ends):
    for end in ends:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def copy(source, target):
    with contextlib.suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(65536):
            target.sendall(data)
    close(source, target)


def forward():
    while True:
        with contextlib.suppress(OSError):
            caller, (_, port) = listener.accept()
            if is_coordinators(port):
                coordinators.append(caller)
                if is_cut:
                    close(caller)
                    continue
            pair = caller, socket.create_connection(("127.0.0.1", int(own.split(":")[2])))
            for ends in (pair, pair[::-1]):
                threading.Thread(target=copy, args=ends, daemon=True).start()


# The one that stays becomes the coordinator.
c.stop("ingest0", signal.SIGTERM)
c.stop("query0", signal.SIGTERM)
c.procs["ingest0"]["command"] += ["--advertise", f"http://127.0.0.1:{listener.getsockname()[1]}"]
threading.Thread(target=forward, daemon=True).start()
c.start("query0")
c.start("ingest0")
must(query, "PUT", "/v1/trees/t")
first = stream(query, "t")
assert wait_for(lambda: len(must(query, "GET", "/v1/status")["members"]) == 3, 30)
is_cut = True
close(*coordinators)
time.sleep(3)
append(query, "t", [node(first, None)])
c.stop("ingest0", 9 if "--control" in sys.argv else signal.SIGTERM)
c.start("ingest0")
replies = []


def is_saved():
    replies.append(call(query, "POST", "/v1/trees/t/nodes", {"nodes": [node(first + 1, first)]})[:2])
    return replies[-1][0] == 200


verdict(not wait_for(is_saved, 25), f"an append was refused for 25 s after the restart: {replies[-1]}")
