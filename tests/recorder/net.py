"""Proxies of our own: one before each node's advertised address, and one between each node and the store.

They read whole HTTP messages, so a rule can hold a request and deliver it after its sender has left, or lose only the reply.
A rule is a dict. `src`, `dst` (lists of names; the store is "store"), `methods`, `contains`, `over` (bytes) and `rate` choose requests. `do` is:

    swallow   the request vanishes, and its connection stays silent
    reset     the connection is closed at once
    late      the request waits `seconds` at most, or until the rule ends, and is then delivered even if its sender has left
    echo      the request is served, and delivered once more up to `seconds` later (a gateway that retries)
    mute      the request takes effect, and no reply comes
    cut       the request takes effect, and the connection closes in the middle of the reply
    slow      the request takes effect, and the reply waits `seconds` at most, or until the rule ends
    status    the proxy answers `status` with a gateway's page
"""

import asyncio
import json
import multiprocessing as mp
import os
import random
import re
import socket
import struct
import time
from collections import Counter
from contextlib import suppress

# A loopback address for this run alone: a port that a killed node leaves free cannot then lead to another program.
HOST = f"127.77.{os.getpid() // 250 % 250}.{os.getpid() % 250 + 1}"
LENGTH = re.compile(rb"(?i)\r\ncontent-length: *(\d+)")


def inode_of(far, near):
    """Of the loopback socket at the other end of one of our own connections."""
    addresses = b"".join(socket.inet_aton(host) + bytes(12) for host, _ in (far, near))
    ask = (
        struct.pack("=BBBBI", socket.AF_INET, socket.IPPROTO_TCP, 0, 0, 0xFFFFFFFF)
        + struct.pack(">HH", far[1], near[1])
        + addresses
        + struct.pack("=III", 0, 0xFFFFFFFF, 0xFFFFFFFF)
    )
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 4) as diag:
        diag.send(struct.pack("=IHHII", 16 + len(ask), 20, 1, 0, 0) + ask)
        reply = diag.recv(4096)
    return struct.unpack_from("=I", reply, 16 + 68)[0] if reply[4] == 20 else None


def sockets_of(pids):
    found = {}
    for name, pid in pids.items():
        with suppress(OSError):
            for fd in os.listdir(f"/proc/{pid}/fd"):
                with suppress(OSError):
                    found[os.readlink(f"/proc/{pid}/fd/{fd}")] = name
    return found


async def message(reader, has_body=True):
    head = await reader.readuntil(b"\r\n\r\n")
    if not has_body:
        return head, b""
    if length := LENGTH.search(head):
        return head, await reader.readexactly(int(length[1]))
    parts = []
    while b"chunked" in head.lower():
        line = await reader.readuntil(b"\r\n")
        parts += [line, await reader.readexactly(int(line, 16) + 2)]
        if not int(line, 16):
            break
    return head, b"".join(parts)


class Server:
    def __init__(self, folder, routes):
        self.folder, self.routes, self.state, self.seen, self.hits, self.tasks = (
            folder,
            routes,
            {"rules": [], "pids": {}, "store": None},
            None,
            Counter(),
            set(),
        )

    async def who(self, ports):
        """Which of our nodes has the other end. One scan of their sockets serves all connections that wait for it."""
        if not (inode := inode_of(*ports)):
            raise OSError("its sender has closed it")
        mark, asked = f"socket:[{inode}]", time.monotonic()
        async with self.scanning:
            if mark not in self.sockets and self.scanned < asked:
                self.scanned, self.sockets = (
                    time.monotonic(),
                    await asyncio.to_thread(sockets_of, self.state["pids"]),
                )
        return self.sockets.get(mark, "client")

    async def hold(self, rule):
        end = time.monotonic() + rule.get("seconds", 1e9) * (1 if rule.get("fixed") else random.random())
        while time.monotonic() < end and (
            rule.get("outlasts") or any(r["id"] == rule["id"] for r in self.state["rules"])
        ):
            await asyncio.sleep(min(0.05, max(0, end - time.monotonic())))

    async def echo(self, rule, port, head, body):
        await self.hold({**rule, "outlasts": True})
        try:
            reader, writer = await asyncio.open_connection(HOST, port or self.state["store"])
            writer.write(head + body)
            await reader.read(1)
            writer.close()
        except OSError:
            pass

    async def serve(self, reader, writer, src, dst, port):
        up, ports = None, (writer.get_extra_info("peername"), writer.get_extra_info("sockname"))
        self.tasks.add(asyncio.current_task())
        try:
            while True:
                head, body = await message(reader)
                method, path, _ = head[: head.index(b"\r")].decode().split(" ")
                rule = None
                for r in self.state["rules"]:
                    if (
                        dst in r["dst"]
                        and method in r.get("methods", [method])
                        and r.get("contains", "") in path
                        and len(body) >= r.get("over", 0)
                        and random.random() < r.get("rate", 1)
                    ):
                        src = src or await self.who(ports)
                        if src in r["src"]:
                            rule = r
                            break
                do = rule and rule["do"]
                self.hits[f"{'store' if dst == 'store' else 'peer'} {do or 'passed'}"] += 1
                if do == "reset":
                    return
                if do == "swallow":
                    return await reader.read()
                if do == "status":
                    writer.write(
                        b"HTTP/1.1 %d Gateway\r\ncontent-length: 13\r\n\r\n" % rule["status"]
                        + b"<html></html>" * (method != "HEAD")
                    )
                    continue
                if do == "late":
                    await self.hold(rule)
                if do == "echo":
                    task = asyncio.create_task(self.echo(rule, port, head, body))
                    self.tasks.add(task), task.add_done_callback(self.tasks.discard)
                target = port or self.state["store"]
                if up and (up[0].at_eof() or up[2] != target):
                    up = up[1].close()
                up = up or (*await asyncio.open_connection(HOST, target, limit=1 << 22), target)
                up[1].write(head), up[1].write(body)
                head, body = await message(up[0], method != "HEAD")
                while head.startswith(b"HTTP/1.1 100"):
                    if do not in ("mute", "slow", "cut"):
                        writer.write(head)
                    head, body = await message(up[0], method != "HEAD")
                if do == "mute":
                    return await reader.read()
                if do == "slow":
                    await self.hold(rule)
                if do == "cut":
                    writer.write((head + body)[: random.randrange(len(head) + len(body))])
                    return await writer.drain()
                writer.write(head + body)
                await writer.drain()
        except (OSError, asyncio.IncompleteReadError, ValueError):
            pass
        finally:
            self.tasks.discard(asyncio.current_task())
            writer.close()
            up and up[1].close()

    async def main(self):
        parent, self.scanning, self.sockets, self.scanned = os.getppid(), asyncio.Lock(), {}, 0
        for listen, src, dst, port in self.routes:
            await asyncio.start_server(
                lambda r, w, a=(src, dst, port): self.serve(r, w, *a),
                HOST,
                listen,
                backlog=4096,
                limit=1 << 22,
            )
        for turn in range(1 << 60):
            if os.getppid() != parent:
                return
            if (text := open(self.folder + "/net.json").read()) != self.seen:  # noqa: ASYNC230
                self.seen, self.state = text, json.loads(text)
            if turn % 50 == 0:
                json.dump(self.hits, open(f"{self.folder}/hits-{os.getpid()}.new", "w"))  # noqa: ASYNC230
                os.rename(f"{self.folder}/hits-{os.getpid()}.new", f"{self.folder}/hits-{os.getpid()}.json")
            await asyncio.sleep(0.02)


class Net:
    """`groups` has the routes of each proxy process: (port to listen on, source or None, destination, its port or None for the store)."""

    def __init__(self, folder, groups, store_port):
        import threading

        self.folder, self.lock, self.state = (
            folder,
            threading.Lock(),
            {"rules": [], "pids": {}, "store": store_port},
        )
        self.change(lambda state: None)
        self.children = [
            mp.Process(target=lambda routes=routes: asyncio.run(Server(folder, routes).main()), daemon=True)
            for routes in groups
        ]
        [child.start() for child in self.children]
        time.sleep(0.5)
        if not all(child.is_alive() for child in self.children):
            self.close()
            raise RuntimeError("a proxy did not start")

    def change(self, how):
        with self.lock:
            how(self.state)
            with open(self.folder + "/net.new", "w") as file:
                json.dump(self.state, file)
            os.rename(self.folder + "/net.new", self.folder + "/net.json")

    def add(self, *rules):
        id = random.getrandbits(40)
        self.change(lambda state: state["rules"].extend({**rule, "id": id} for rule in rules))
        return id

    def remove(self, id):
        self.change(lambda state: state.update(rules=[rule for rule in state["rules"] if rule["id"] != id]))

    def hits(self):
        return dict(
            sum(
                (
                    Counter(json.load(open(f"{self.folder}/{name}")))
                    for name in os.listdir(self.folder)
                    if re.match(r"hits-.*json", name)
                ),
                Counter(),
            )
        )

    def close(self):
        for child in self.children:
            child.kill()
            child.join()
