#!/usr/bin/env python3
"""Measures what a machine's disk or link can do, and the CPU time that this costs. Run it on idle machines.

For a link, start `receive` on one machine and `send` on another. Each prints one line of JSON.
"""

import argparse
import json
import os
import socket
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from sampling import cpu_sample

CHUNK = os.urandom(1 << 20)
FILE_CHUNKS = 16


def write(folder: str, deadline: float) -> int:
    written = 0
    while time.monotonic() < deadline:
        with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
            written += sum(file.write(CHUNK) for _ in range(FILE_CHUNKS))
            os.fsync(file.fileno())
    return written


def send(link: socket.socket, deadline: float) -> int:
    sent = 0
    with link:
        while time.monotonic() < deadline:
            link.sendall(CHUNK)
            sent += len(CHUNK)
    return sent


def receive(link: socket.socket) -> int:
    buffer = bytearray(len(CHUNK))
    with link:
        return sum(iter(lambda: link.recv_into(buffer), 0))


def measure(streams: int, move: Callable[[int], int]) -> dict[str, float]:
    before, began = cpu_sample(), time.monotonic()
    with ThreadPoolExecutor(streams) as pool:
        megabytes = sum(pool.map(move, range(streams))) / 1e6
    return {
        "mb_per_s": round(megabytes / (time.monotonic() - began), 1),
        "cpu_ms_per_mb": round((cpu_sample()["busy_s"] - before["busy_s"]) * 1e3 / megabytes, 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["write", "send", "receive"])
    parser.add_argument("place", help="the folder to write in, or the receiver's HOST:PORT")
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--streams", type=int, default=4, help="the same at both ends of a link")
    args = parser.parse_args()
    deadline = time.monotonic() + args.seconds
    host, _, port = args.place.rpartition(":")
    if args.action == "write":
        figures = measure(args.streams, lambda _: write(args.place, deadline))
    elif args.action == "send":
        links = [socket.create_connection((host, int(port))) for _ in range(args.streams)]
        figures = measure(args.streams, lambda stream: send(links[stream], deadline))
    else:
        with socket.create_server((host, int(port))) as server:
            links = [server.accept()[0] for _ in range(args.streams)]
        figures = measure(args.streams, lambda stream: receive(links[stream]))
    print(json.dumps({"action": args.action} | figures))


if __name__ == "__main__":
    main()
