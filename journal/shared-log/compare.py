"""Runs the brief's appends on a local cluster, and prints one row of figures.

    compare.py --bench ROOTLINE --program ROOTLINE [--stores N] [--cores N] [--perf] [bench's options]

With PROBES set, more workers beside the load time the way from an append to its whole path, and 100 hand-overs in a row.
CPU is in microseconds for each node: the ingest nodes' without merges, then the log's merges on them and on compact nodes.
"""

import argparse
import contextlib
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/repro"))
from cpu_split import split
from rig import append, call, must, node, stream, wait_for

parser = argparse.ArgumentParser(allow_abbrev=False)
parser.add_argument("--bench", required=True, help="the program that runs the stores and makes the load")
parser.add_argument("--program", required=True, help="the program that the nodes run")
parser.add_argument("--stores", type=int, default=1)
parser.add_argument("--ingest", type=int, default=2)
parser.add_argument("--cores", type=int, help="pins each ingest node to so many")
parser.add_argument("--env", action="append", default=[], help="NAME=VALUE for the ingest nodes")
parser.add_argument("--perf", action="store_true", help="splits their CPU; build with frame pointers")
args, options = parser.parse_known_args()
SECONDS = 14
ENV = {"AWS_ACCESS_KEY_ID": "local", "AWS_SECRET_ACCESS_KEY": "local", "ROOTLINE_MEMORY": "4GiB"}
ENV |= {"AWS_REGION": "us-east-1", "ROOTLINE_REPLICA_LAG": "12"}


def start(stack, *command, prefix=()):
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    process = stack.enter_context(
        subprocess.Popen([*prefix, *command, "--listen", address], env=os.environ | ENV, **quiet)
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


def totals(ingest, compact):
    merges = [metrics(nodes, "stage_cpu_microseconds")["log_merge"] for nodes in [ingest, compact]]
    sent = metrics(ingest, "stage_written_bytes")["serving"]
    return [metrics(ingest, "appended_nodes")[""], 1e6 * cpu_seconds(ingest), *merges, sent]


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
    if args.cores:
        os.sched_setaffinity(0, range(args.ingest * args.cores, os.cpu_count()))
    stores = [start(stack, args.bench, "store", "--dir", f"{folder}/{n}")[0] for n in range(args.stores)]
    serve = [
        args.program,
        "serve",
        "--store",
        "s3://rootline",
        *(f"--endpoint={url}" for url in stores),
        "--role",
    ]

    def prefix(number):
        cores = args.cores and f"{number * args.cores}-{(number + 1) * args.cores - 1}"
        return ["env", *args.env, *(["taskset", "-c", cores] if cores else [])]

    ingest = [start(stack, *serve, "ingest", prefix=prefix(number)) for number in range(args.ingest)]
    query, compact = ([start(stack, *serve, role) for _ in range(2)] for role in ["query", "compact"])
    time.sleep(1)
    if args.perf:
        # It cannot attach while threads come and go.
        (control, orders), pids = os.pipe(), ",".join(str(pid) for _, pid in ingest)
        record = f"perf record -q -F 499 -g -D -1 --control fd:{control} -o {folder}/perf -p {pids}"
        perf = subprocess.Popen(record.split(), pass_fds=[control], stderr=subprocess.DEVNULL)
        stack.callback(perf.kill)
    time.sleep(1)
    bench = [args.bench, "bench", "--tree=t", "--json", "--store-url", ",".join(stores), *options]
    bench += ["--url", ",".join(url for url, _ in ingest + query)]
    subprocess.run([*bench, "--phases=load"], check=True, capture_output=True)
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
        before, until = totals(ingest, compact), time.time() + SECONDS
        if args.perf:
            os.write(orders, b"enable\n")
        probes = 4 * ("PROBES" in os.environ)
        paths = [pool.submit(time_paths, via, query[0][0], deep, until) for _ in range(probes)]
        hand_overs = probes and pool.submit(time_hand_overs, via, firsts)
        time.sleep(SECONDS)
        nodes, *used = (now - then for now, then in zip(totals(ingest, compact), before, strict=True))
        cpu, own_merges, other_merges, sent = (total / nodes for total in used)
        if args.perf:
            perf.terminate()
    report = json.loads(load.communicate()[0])["phases"][-1]
    report = report.get("figures", report)
    row = f"{report['appends']['nodes_per_s'] / 1e6:.2f}M/s ack {report['ack_ms']['p50']:.0f}/{report['ack_ms']['p99']:.0f}"
    row += f" ${report['store_traffic']['dollars_per_hour']:.2f}/h"
    row += f" {cpu - own_merges:.2f}+{own_merges:.2f}+{other_merges:.2f}us {sent:.0f}B"
    if probes:
        times = sorted(1000 * took for path in paths for took in path.result()[1:])
        row += f" path {times[len(times) // 2]:.0f}/{times[len(times) * 99 // 100]:.0f} hand-overs {hand_overs.result():.1f}s"
    slots = metrics(ingest, "log_slots").get("")
    stages = sorted(metrics(ingest, "log_slot_microseconds").items())
    print(row, *(f"{stage[0]}{total / slots / 1000:.0f}" for stage, total in stages))
    if args.perf:
        perf.wait()
        print(split(f"{folder}/perf", cpu))


with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
    measure(stack, folder)
