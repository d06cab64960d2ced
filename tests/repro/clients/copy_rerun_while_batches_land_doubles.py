"""A `copy-paths` into a tree that has part of its path is interrupted while the store is slow, and the same command is run again at once.

The first run's last batches land after the second has read the target, so their nodes are added twice.

Promise I17 (docs/reference/cli.md: "the same command continues an interrupted copy"). No document names this exception.

Cause: crates/cli/src/import/overlap.rs, upload_missing. What is missing goes to a stream named after what was found, so the second run takes
another stream, and neither seals nor continues the first.

Expected: each node once.
--control ends the store's slowness, and lets the batches land, before the second run."""

from rig import *

N, control = 150_000, "--control" in sys.argv
c = Cluster(*SMALL, "--memory", "1GiB")
url = c.url("query0")
must(url, "PUT", "/v1/trees/monday")
a = stream(url, "monday")
for start in range(0, N, 30_000):
    append(
        url,
        "monday",
        [
            node(a + n, a + n - 1 if n else None, ("log", os.urandom(100).hex()), key=f"s{n}")
            for n in range(start, start + 30_000)
        ],
    )
copy = lambda leaf: subprocess.Popen(
    [BIN, "copy-paths", "monday", "tuesday", leaf, "--url", url], stdout=subprocess.DEVNULL
)
count = lambda: must(url, "GET", "/v1/trees/tuesday")["nodes"]
assert copy("s9").wait() == 0

c.faults(links={"ingest": 3e6})
first = copy(f"s{N - 1}")
while first.poll() is None and count() == 10:
    time.sleep(0.02)
first.send_signal(signal.SIGINT)
first.wait()
print("at the interrupt:", count(), "nodes")
if control:
    c.faults(), time.sleep(5)
second = copy(f"s{N - 1}")
time.sleep(4)
c.faults()
print("the second run exits with", second.wait())
time.sleep(2)
verdict(count() != N, f"the target has {count()} nodes for {N}")
