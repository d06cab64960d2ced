"""F3: "A node that is unreachable ... loses its partitions within 5 s". One that takes no new connection keeps them for good.

An ingest node stops taking new connections, and its open ones go on. A stateful firewall's new rule does that, and so does
a name that no longer resolves. Here a forwarder at its advertised address stops listening.
No client and no other node can reach it, and each append to its streams gets 503, beside two sound ingest nodes.

Cause: the coordinator's probe (crates/engine/cluster/src/cluster/membership/answer.rs) reuses one open connection five times a second,
and server/src/transport/lines.rs closes only those that have been idle for 30 s. So the node always counts as heard.
What the others find out (`Way::None` in cluster/messenger.rs) reaches no coordinator.

Expected: its partitions move, and the append is saved. --control also breaks the open connections.
"""

import contextlib
import socket

from rig import *

c = Cluster("--ingest", "3", "--query", "1", "--compact", "1", *INSTANT, "--memory", "256MiB")
query, own = c.url("query0"), c.url("ingest1")
listener, sockets = socket.create_server(("127.0.0.1", 0)), []
advertised = f"http://127.0.0.1:{listener.getsockname()[1]}"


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
    with contextlib.suppress(OSError):
        while True:
            pair = listener.accept()[0], socket.create_connection(("127.0.0.1", int(own.split(":")[2])))
            sockets.extend(pair)
            for ends in (pair, pair[::-1]):
                threading.Thread(target=copy, args=ends, daemon=True).start()


def serves():
    return advertised in [member["url"] for member in must(query, "GET", "/v1/status")["members"]]


# A compact node would keep a connection for 30 s after its last merge, and the script would have to wait for that.
c.stop("compact0", signal.SIGTERM)
c.stop("ingest1", signal.SIGTERM)
c.procs["ingest1"]["command"] += ["--advertise", advertised]
c.start("ingest1")
threading.Thread(target=forward, daemon=True).start()
assert wait_for(serves, 30)
must(own, "PUT", "/v1/trees/t")
for _ in range(100):
    status, body, headers = call(own, "POST", "/v1/trees/t/streams")
    if status == 200 and headers["Rootline-Route"] == advertised:
        break
else:
    raise RuntimeError("the node owns no partition")
first = int(json.loads(body)["first_id"])
append(own, "t", [node(first, None)])

close(listener, *(sockets if "--control" in sys.argv else []))
replies = []


def is_saved():
    replies.append(call(query, "POST", "/v1/trees/t/nodes", {"nodes": [node(first + 1, first)]})[:2])
    return replies[-1][0] == 200


verdict(
    not wait_for(is_saved, 25),
    f"an append was refused for 25 s, and the node {'still serves' if serves() else 'is suspended'}: {replies[-1]}",
)
