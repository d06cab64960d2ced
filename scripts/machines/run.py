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
import signal
import subprocess
import sys
import time
import urllib.request
from http.client import HTTPException
from pathlib import Path

from sampling import Sample, machine_sample

START_PATIENCE_S = 120
# Buckets and the series of single trees would be most of the record.
METRIC = re.compile(r"^rootline_(?!tree_|\w+_bucket)(\S+) (\S+)$", re.MULTILINE)
JOBS = "rootline_engine_storage::jobs::worker=debug"
REQUESTS = "rootline_server::telemetry::requests=debug"
# An ingest node has too many requests to log each.
LOGGED = {"ingest": JOBS, "query": REQUESTS, "compact": f"{JOBS},{REQUESTS}"}
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--role", choices=["store", "ingest", "query", "compact", "bench"], required=True)
    parser.add_argument("--program", default="target/release/rootline")
    parser.add_argument("--out", type=Path, required=True, help="a new folder for the log and the records")
    parser.add_argument("--address", metavar="HOST:PORT", help="where a store or a node is reached")
    parser.add_argument("--listen", metavar="IP:PORT", help="where it listens (default: the address)")
    for name, meaning in [
        ("--stores", "all stores, in the same order everywhere"),
        ("--nodes", "the nodes that bench waits for; it asks the first for lags"),
    ]:
        parser.add_argument(name, nargs="+", default=[], metavar="HOST:PORT", help=meaning)
    parser.add_argument("--interval", type=float, default=3, help="seconds from one sample to the next")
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
    node += ["--log-format", "json", "--log", f"info,{LOGGED[args.role]}"]
    # The stores have no replica, and their disks would not hold a quarter of an hour's garbage.
    return ["serve", *node, *listen, "--store", "s3://bench", "--endpoint", stores, "--replica-lag", "0"]


def get(address: str, path: str, token: str | None = None) -> str | None:
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    try:
        with HTTP.open(
            urllib.request.Request(f"http://{address}{path}", headers=headers), timeout=2
        ) as reply:
            return str(reply.read(), "utf-8")
    except (OSError, HTTPException):
        return None


def wait_for(addresses: list[str]) -> None:
    deadline = time.monotonic() + START_PATIENCE_S
    for address in addresses:
        while get(address, "/healthz") is None:
            if time.monotonic() > deadline:
                sys.exit(f"{address} is not ready after {START_PATIENCE_S} s")
            time.sleep(0.2)


def role_sample(args: argparse.Namespace) -> Sample:
    if args.role == "bench":
        return {}
    if args.role == "store":
        return dict(json.loads(get(args.address, "/_stats") or "{}"))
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
            time.sleep(args.interval)
    if process.returncode:
        print(*(args.out / "log").read_text().splitlines()[-5:], sep="\n", file=sys.stderr)
    return process.returncode


if __name__ == "__main__":
    sys.exit(main())
