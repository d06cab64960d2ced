"""Grows lineages of large events from one root, and shows the runs and what a path costs. See large-cells.md.

ROOTLINE=rootline PYTHONPATH=tests/repro python/.venv/bin/python journal/final-runs.py \
    COMPACT_MEMORY EVENT_BYTES LINEAGES MB_PER_SECOND SECONDS
"""

import os
import re
import subprocess
import sys
import time
from pathlib import Path

import pyarrow as pa
from rig import ARROW, INSTANT, SMALL, Cluster, call, must, run, stream
from rig_store import objects

EVENTS = pa.list_(pa.struct([("kind", pa.utf8()), ("time", pa.int64()), ("body", pa.binary())]))
SCHEMA = pa.schema([("id", pa.uint64()), ("parent", pa.uint64()), ("events", EVENTS)])
memory, size, lineages, rate, seconds = sys.argv[1], *map(int, sys.argv[2:])

c = Cluster(*INSTANT, *SMALL, "--memory", "1GiB")
command = c.procs["compact0"]["command"]
command[command.index("--memory") + 1] = memory
c.stop("compact0", 15)
c.start("compact0")
url, store = c.url("ingest0"), c.url("store0")
must(url, "PUT", "/v1/trees/t?partitions=1")
root = first = stream(url, "t")


def append(parents):
    global first
    ids = range(first, first + len(parents))
    events = [[("log", 0, os.urandom(size))] + [("fault", 0, b"f")] * (id % 100 == 0) for id in ids]
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, SCHEMA) as writer:
        writer.write_batch(pa.record_batch([list(ids), parents, events], schema=SCHEMA))
    must(url, "POST", "/v1/trees/t/nodes", sink.getvalue().to_pybytes(), {"Content-Type": ARROW})
    first = ids.stop


def extend(paths, steps):
    parents = []
    for path in paths:
        own = range(first + len(parents), first + len(parents) + steps)
        parents += [path[-1], *own[:-1]]
        path += own
    append(parents)


append([None])
paths, began = [[root] for _ in range(lineages)], time.time()
for tick in range(4 * seconds):
    extend(paths, rate * 250_000 // size // lineages)
    time.sleep(max(0, began + tick / 4 - time.time()))
# Short forks from stale parents get cells of their own, which have no rows.
time.sleep(10)
forks = [path[-1:] for path in paths]
for _ in range(10):
    extend(forks, 10)
    time.sleep(0.3)
time.sleep(25)

key = next(key for key in objects(store, "trees/") if key.endswith("runs/manifest"))
manifest = call(store, "GET", "/rootline/" + key)[1]
Path(c.dir, "manifest").write_bytes(manifest)
text = "".join(run("inspect", c.dir + "/manifest")[1].split())
runs = re.findall(r"tier:(\d+).*?largest_cell:\(\d+,(\d+)", text)
tiers = "".join("F" if int(nodes) == 2**64 - 1 else tier for tier, nodes in runs)
print(*sys.argv[1:], f"| {first - root} nodes | runs {tiers} | manifest {len(manifest)} B", end=" | ")
print(f"largest {max(int(nodes) % (2**64 - 1) for _, nodes in runs)} | peak {c.mib('compact0')} MiB")
for name, path, depth in [
    ("cold", paths[0], 0),
    ("warm", paths[0], 0),
    ("fork", forks[0], len(paths[0]) - 1),
]:
    if name != "warm":
        c.stop("query0")
        c.start("query0")
    ask = f"{c.url('query0')}/v1/trees/t/nodes/{path[-1]}/path?kinds=fault&from_depth={depth}"
    headers = ["-H", "TE: trailers", "-H", f"Accept: {ARROW}"]
    said = subprocess.check_output(["curl", "-fsSD-", *headers, "-o", c.dir + "/path", ask])
    assert pa.ipc.open_stream(c.dir + "/path").read_all()["id"].to_pylist() == path
    print(name, dict(re.findall(r"rootline-store-(\w+): (\d+)", said.decode())), end=" ")
print()
