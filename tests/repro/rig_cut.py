"""A cluster whose coordinator, a compact node, cannot call the only ingest node. All others can."""

import contextlib
import socket

from rig import *


def close(*ends):
    for end in ends:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def copy(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            target.sendall(data)
    close(source, target)


class Door:
    """Leads to a node, and can shut out its first caller: the coordinator, whose probe comes before a seat does."""

    def __init__(self, url):
        self.port, self.listener = int(url.split(":")[2]), socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.coordinator, self.coordinators, self.is_cut = None, [], False
        threading.Thread(target=self.accept, daemon=True).start()

    def cut(self):
        self.is_cut = True
        close(*self.coordinators)

    def accept(self):
        while True:
            threading.Thread(target=self.forward, args=[self.listener.accept()[0]], daemon=True).start()

    def forward(self, caller):
        with contextlib.suppress(OSError), caller:
            # A call has its magic, two bytes of version, and then its sender's id.
            start = b""
            while len(sender := start.partition(b"RLCA")[2][2:10]) < 8:
                if not (more := caller.recv(65536)):
                    return
                start += more
            self.coordinator = self.coordinator or sender
            if sender == self.coordinator:
                self.coordinators.append(caller)
                if self.is_cut:
                    return
            with socket.create_connection(("127.0.0.1", self.port)) as node:
                for end in (caller, node):
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                node.sendall(start)
                threading.Thread(target=copy, args=(node, caller), daemon=True).start()
                copy(caller, node)


def check_appends_after(stop_signal):
    """Cuts the link, restarts the ingest node unless the signal is None, and gives the verdict."""
    c = Cluster(*SMALL, *INSTANT, "--memory", "256MiB")
    query, door = c.url("query0"), Door(c.url("ingest0"))

    def serving():
        return [member["url"] for member in must(query, "GET", "/v1/status")["members"]]

    # The one that stays becomes the coordinator.
    c.stop("ingest0", signal.SIGTERM)
    c.stop("query0", signal.SIGTERM)
    c.procs["ingest0"]["command"] += ["--advertise", door.url]
    c.start("query0")
    c.start("ingest0")
    must(query, "PUT", "/v1/trees/t")
    first = stream(query, "t")
    assert wait_for(lambda: len(serving()) == 3, 30)
    door.cut()
    time.sleep(3)
    assert wait_for(lambda: door.url not in serving(), 30), "the cut has missed the coordinator"
    append(query, "t", [node(first, None)])
    if stop_signal:
        c.stop("ingest0", stop_signal)
        c.start("ingest0")
    replies = []

    def is_saved():
        replies.append(call(query, "POST", "/v1/trees/t/nodes", {"nodes": [node(first + 1, first)]})[:2])
        return replies[-1][0] == 200

    verdict(not wait_for(is_saved, 25), f"an append was refused for 25 s after the restart: {replies[-1]}")
