"""F6: a node that is cut off from one other member only is "reached through a third", and the last of its role is left its work.

The coordinator, a compact node, cannot call the only ingest node. Clients, the query node and the store all can, and appends go on.
Then the ingest node restarts. From there on every append gets 503 "another node is at ... now", even at the ingest node itself,
whose /healthz is 200, for as long as that one link is cut.

Cause: heartbeats and probes take no detour (engine/src/cluster/messenger.rs, `ask_directly`), so the new life gets no seat
(coordinator.rs, `seat_newcomers`), and the dead life stays the role's last resort (`forget`) although another answers at its address.

Expected: appends resume after the restart. --control has the cut and no restart.
"""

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
if "--control" not in sys.argv:
    c.stop("ingest0")
    c.start("ingest0")
replies = []


def is_saved():
    replies.append(call(query, "POST", "/v1/trees/t/nodes", {"nodes": [node(first + 1, first)]})[:2])
    return replies[-1][0] == 200


verdict(not wait_for(is_saved, 25), f"an append was refused for 25 s after the restart: {replies[-1]}")
