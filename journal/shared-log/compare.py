"""Runs the brief's appends on a local cluster, and prints one row of figures.

    compare.py --bench ROOTLINE --program ROOTLINE [--stores N] [--loaded DIR] [bench's options]

With PROBES set, more workers beside the load time the way from an append to its whole path, and 100 hand-overs in a row.
"""

import argparse
import contextlib
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/repro"))
from rig import append, call, must, node, stream, wait_for

parser = argparse.ArgumentParser(allow_abbrev=False)
parser.add_argument("--bench", required=True, help="the program that runs the stores and makes the load")
parser.add_argument("--program", required=True, help="the program that the nodes run")
parser.add_argument("--stores", type=int, default=1)
parser.add_argument("--ingest", type=int, default=2)
parser.add_argument("--loaded", help="keeps the loaded history. If it is absent, this only loads")
args, options = parser.parse_known_args()
SECONDS = 18
ENV = {"AWS_ACCESS_KEY_ID": "local", "AWS_SECRET_ACCESS_KEY": "local", "ROOTLINE_MEMORY": "4GiB"}
ENV |= {"AWS_REGION": "us-east-1", "ROOTLINE_REPLICA_LAG": "12"}


def start(stack, *command):
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    process = stack.enter_context(
        subprocess.Popen([*command, "--listen", address], env=os.environ | ENV, **quiet)
    )
    stack.callback(process.kill)
    url, ready = f"http://{address}", "/_stats" if command[1] == "store" else "/healthz"
    assert wait_for(lambda: call(url, "GET", ready)[0] == 200, 30, pause=0.05), command
    return url, process.pid


def cpu_seconds(processes):
    stats = (Path(f"/proc/{pid}/stat").read_text().split() for _, pid in processes)
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def metrics(processes, name):
    totals = {}
    for url, _ in processes:
        for line in call(url, "GET", "/metrics")[1].decode().splitlines():
            if line.startswith(f"rootline_{name}_total"):
                label = line.split('"')[1] if '"' in line else ""
                totals[label] = totals.get(label, 0) + float(line.split()[-1])
    return totals


def time_paths(ingest, query, parent, until):
    first, times = stream(ingest, "t"), []
    while time.time() < until:
        began, leaf = time.time(), first + len(times)
        append(ingest, "t", [node(leaf, parent)])
        arrow = {"Accept": "application/vnd.apache.arrow.stream"}
        assert (
            call(query, "GET", f"/v1/trees/t/nodes/{leaf}/path?kinds=crash&keys=matching", None, arrow)[0]
            == 200
        )
        parent = leaf
        times.append(time.time() - began)
        time.sleep(len(times) % 7 / 100)
    return times


def time_hand_overs(url, firsts):
    """Releases that cannot wait for a parent get each append after the acknowledgement before."""
    ids = [firsts[n % len(firsts)] + n // len(firsts) for n in range(101)]
    bodies = [{"nodes": [node(id, parent)]} for id, parent in zip(ids, [None, *ids], strict=False)]
    path = "/v1/trees/t/nodes?wait_for_parents_ms=20000"
    can_wait = call(url, "POST", path, bodies[0])[0] == 200
    began = time.time()
    with ThreadPoolExecutor(100 if can_wait else 1) as pool:
        list(
            pool.map(
                lambda body: must(url, "POST", path if can_wait else path.split("?")[0], body),
                bodies[can_wait:],
            )
        )
    return time.time() - began


def measure(stack, folder):
    has_history = not args.loaded or os.path.exists(args.loaded)
    if args.loaded and has_history:
        shutil.copytree(args.loaded, folder, dirs_exist_ok=True)
    folder = folder if has_history else args.loaded
    stores = [start(stack, args.bench, "store", "--dir", f"{folder}/{n}")[0] for n in range(args.stores)]
    serve = [
        args.program,
        "serve",
        "--store",
        "s3://rootline",
        *(f"--endpoint={url}" for url in stores),
        "--role",
    ]
    ingest, query, _ = (
        [start(stack, *serve, role) for _ in range(count)]
        for role, count in [("ingest", args.ingest), ("query", 2), ("compact", 2)]
    )

    # Until the roster of a loaded history is replaced, it names nodes that are gone.
    def is_member(url):
        return url in call(ingest[0][0], "GET", "/v1/status")[1].decode()

    assert wait_for(lambda: all(is_member(url) for url, _ in ingest + query), 30)
    time.sleep(2)
    bench = [args.bench, "bench", "--tree=t", "--json", "--store-url", ",".join(stores), *options]
    bench += ["--url", ",".join(url for url, _ in ingest + query)]
    if not (args.loaded and has_history):
        subprocess.run([*bench, "--phases=load"], check=True, capture_output=True)
    if not has_history:
        return
    via = ingest[0][0]
    crashes = must(query[0][0], "GET", "/v1/trees/t/events?kinds=crash&limit=500")["nodes"]
    deep = max(crashes, key=lambda crash: crash["depth"], default={"id": None})["id"]
    phase = ["--phases=ingest", "--warmup=6", f"--seconds={SECONDS}"]
    load = subprocess.Popen(bench + phase, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    stack.callback(load.kill)
    loaded = metrics(ingest, "appended_nodes")[""]
    assert wait_for(lambda: metrics(ingest, "appended_nodes")[""] > loaded + 1000, 90, pause=0.2)
    time.sleep(3)
    with ThreadPoolExecutor(9) as pool:
        firsts = list(pool.map(lambda _: stream(via, "t"), range(8)))
        time.sleep(2)
        cpu, nodes, until = cpu_seconds(ingest), metrics(ingest, "appended_nodes")[""], time.time() + SECONDS
        probes = 4 * ("PROBES" in os.environ)
        paths = [pool.submit(time_paths, via, query[0][0], deep, until) for _ in range(probes)]
        hand_overs = probes and pool.submit(time_hand_overs, via, firsts)
        time.sleep(SECONDS)
        cpu = (cpu_seconds(ingest) - cpu) / (metrics(ingest, "appended_nodes")[""] - nodes) * 1e6
    report = json.loads(load.communicate()[0])["phases"][-1]
    report = report.get("figures", report)
    row = f"{report['appends']['nodes_per_s'] / 1e6:.2f}M/s ack {report['ack_ms']['p50']:.0f}/{report['ack_ms']['p99']:.0f}"
    row += f" ${report['store_traffic']['dollars_per_hour']:.2f}/h {cpu:.2f}us"
    if probes:
        times = sorted(1000 * took for path in paths for took in path.result()[1:])
        row += f" path {times[len(times) // 2]:.0f}/{times[len(times) * 99 // 100]:.0f} hand-overs {hand_overs.result():.1f}s"
    slots = metrics(ingest, "log_slots")[""]
    stages = sorted(metrics(ingest, "log_slot_microseconds").items())
    print(row, *(f"{stage[0]}{total / slots / 1000:.0f}" for stage, total in stages))


with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
    measure(stack, folder)
