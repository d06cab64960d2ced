#!/usr/bin/env python3
"""Runs one role of a benchmark on this Linux machine, and records what the machine uses meanwhile.

Options after `--` go to `rootline`. All roles need the same ROOTLINE_TOKEN. Nothing is encrypted, and the
stores check no credentials, so use a private network.
"""

import argparse
import gzip
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from http.client import HTTPException
from pathlib import Path

SAMPLE_INTERVAL_S = 3
START_PATIENCE_S = 120
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
# Buckets and the series of single trees would be most of the record.
METRIC = re.compile(r"^rootline_(?!tree_|\w+_bucket)(\S+) (\S+)$", re.MULTILINE)
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--role", choices=["store", "ingest", "query", "compact", "bench"], required=True)
    parser.add_argument("--program", default="target/release/rootline")
    parser.add_argument("--out", type=Path, required=True, help="a new folder for the log and the records")
    parser.add_argument("--address", metavar="HOST:PORT", help="where a store or a node is reached")
    parser.add_argument("--listen", metavar="IP:PORT", help="where it listens (default: the address)")
    addresses = {"nargs": "+", "default": [], "metavar": "HOST:PORT"}
    parser.add_argument("--stores", **addresses, help="all stores, in the same order everywhere")
    parser.add_argument(
        "--nodes", **addresses, help="the nodes that bench waits for; it asks the first for lags"
    )
    parser.add_argument("options", nargs="*")
    args = parser.parse_args()
    needed = {"store": ["address"], "bench": ["stores", "nodes"]}.get(args.role, ["address", "stores"])
    if missing := [f"--{name}" for name in needed if not getattr(args, name)]:
        parser.error(f"{args.role} needs {' and '.join(missing)}")
    if not os.environ.get("ROOTLINE_TOKEN"):
        parser.error("set ROOTLINE_TOKEN, for example to the output of `openssl rand -hex 32`")
    if args.out.exists():
        parser.error(f"{args.out} exists already")
    return args


def command(args: argparse.Namespace) -> list[str]:
    stores = ",".join(f"http://{store}" for store in args.stores)
    if args.role == "bench":
        return ["bench", "--json", "--url", f"http://{args.nodes[0]}", "--store-url", stores]
    listen = ["--listen", args.listen or args.address, "--allow-plaintext-store"]
    if args.role == "store":
        return ["store", *listen]
    node = ["--role", args.role, "--advertise", f"http://{args.address}", "--allow-plaintext"]
    # The stores have no replica, and their disks would not hold a quarter of an hour's garbage.
    return ["serve", *node, *listen, "--store", "s3://bench", "--endpoint", stores, "--replica-lag", "0"]


def get(address: str, path: str, token: str | None = None) -> str | None:
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    try:
        with HTTP.open(
            urllib.request.Request(f"http://{address}{path}", headers=headers), timeout=2
        ) as reply:
            return reply.read().decode()
    except (OSError, HTTPException):
        return None


def wait_for(addresses: list[str]) -> None:
    deadline = time.monotonic() + START_PATIENCE_S
    for address in addresses:
        while get(address, "/healthz") is None:
            if time.monotonic() > deadline:
                sys.exit(f"{address} is not ready after {START_PATIENCE_S} s")
            time.sleep(0.2)


def table(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def machine_sample(pid: int, disk: Path) -> dict[str, float]:
    user, nice, system, idle, io_wait, irq, soft_irq, stolen = map(int, table("/proc/stat")[0][1:9])
    process = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    links = [row for row in table("/proc/net/dev")[2:] if row[0] != "lo"]
    tcp = dict(zip(*(row for row in table("/proc/net/snmp") if row[0] == "Tcp")))
    return {
        "time": round(time.time(), 2),
        "busy_s": (user + nice + system + irq + soft_irq) / TICKS_PER_S,
        "idle_s": (idle + io_wait) / TICKS_PER_S,
        "stolen_s": stolen / TICKS_PER_S,
        "process_s": (int(process[11]) + int(process[12])) / TICKS_PER_S,
        "resident_bytes": int(process[21]) * os.sysconf("SC_PAGE_SIZE"),
        # A tunnel's bytes also cross the link beneath it.
        "received_bytes": max((int(row[1]) for row in links), default=0),
        "sent_bytes": max((int(row[9]) for row in links), default=0),
        "resent_segments": int(tcp["RetransSegs"]),
        "free_disk_bytes": shutil.disk_usage(disk).free,
    }


def role_sample(args: argparse.Namespace) -> dict[str, float]:
    if args.role == "bench":
        return {}
    if args.role == "store":
        return json.loads(get(args.address, "/_stats") or "{}")
    metrics = get(args.address, "/metrics", os.environ["ROOTLINE_TOKEN"]) or ""
    return {name: float(value) for name, value in METRIC.findall(metrics)}


def main() -> int:
    args = parse()
    args.out.mkdir(parents=True)
    wait_for(args.stores + args.nodes)
    secrets = {
        "ROOTLINE_ADMIN_TOKEN": os.environ["ROOTLINE_TOKEN"],
        "AWS_ACCESS_KEY_ID": args.role,
        "AWS_SECRET_ACCESS_KEY": "unchecked",
    }
    with (
        open(args.out / "log", "w") as log,
        open(args.out / "report.json" if args.role == "bench" else os.devnull, "w") as report,
        gzip.open(args.out / f"{args.role}.samples.gz", "wt") as samples,
    ):
        words = [args.program, *command(args), *args.options]
        process = subprocess.Popen(words, stdout=report, stderr=log, env=os.environ | secrets)
        signal.signal(signal.SIGTERM, lambda *_: process.terminate())
        while process.poll() is None:
            print(
                json.dumps(machine_sample(process.pid, args.out) | role_sample(args)),
                file=samples,
                flush=True,
            )
            time.sleep(SAMPLE_INTERVAL_S)
    if process.returncode:
        print(*(args.out / "log").read_text().splitlines()[-5:], sep="\n", file=sys.stderr)
    return process.returncode


if __name__ == "__main__":
    sys.exit(main())
