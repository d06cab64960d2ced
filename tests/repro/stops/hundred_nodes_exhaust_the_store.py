"""A hundred nodes and one stand-in store share a machine, under the user's load with forks from old nodes. Needs the whole machine.

Promises: M11 ("nothing that a slow node or client does adds load"), B7. A crowded machine may be slow and may refuse, but it goes on saving.
Seen: the store slows, its open files climb to its limit, it fails requests with "Too many open files", and appends fail for minutes. With 4,000 plain
HTTP writers and query nodes that restart, that happened in 2 of 2 runs at a limit of 20,000. Under `bench` the store peaked at 11,500 and 17,300 files,
so this script gives it 8,192.
Cause, inferred: with one store, nodes open more connections as it slows, and the stand-in accepts them until it has no file left for its own disk.
Expected: the store never runs out of files, and the run ends with every answer right.
--control has six nodes.
"""

# By hand: it takes the whole machine.
# Open: A hundred nodes under the user's load use up the store's 20,000 open files, and appends fail for two minutes.

from rig import *

ingest, query, compact = (2, 2, 2) if "--control" in sys.argv else (48, 32, 20)
c = Cluster("--ingest", str(ingest), "--query", str(query), "--compact", str(compact))
c.stop("store0")
c.procs["store0"]["command"][:0] = ["prlimit", "--nofile=8192:8192"]
c.start("store0")
urls = ",".join(c.url(name) for name in c.names("ingest") + c.names("query"))
bench = subprocess.Popen(
    [
        BIN,
        "bench",
        "--url",
        urls,
        "--store-url",
        c.url("store0"),
        "--shape",
        "old-forks",
        "--nodes",
        "20M",
        "--depth",
        "400k",
        "--phases",
        "rare",
        "--warmup",
        "0",
        "--seconds",
        "30",
        "--settle",
        "1",
    ],
    stdout=subprocess.DEVNULL,
)
atexit.register(bench.kill)
most, end = 0, time.time() + 240
while bench.poll() is None and time.time() < end:
    most = max(most, len(os.listdir(f"/proc/{c.procs['store0']['pid']}/fd")))
    time.sleep(1)
failed = sum("Too many open files" in line for line in open(c.dir + "/logs/store-0.log"))
ending = "had not ended after 240 s" if bench.poll() is None else f"exited with {bench.poll()}"
said = f"the store held up to {most} files and logged {failed} failures for lack of them; the run {ending}"
print(said)
verdict(failed or bench.poll() != 0, said)
