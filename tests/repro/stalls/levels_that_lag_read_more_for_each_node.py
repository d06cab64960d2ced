"""Once the levels lag by over a minute, their windows read about twice the bytes for each node.

That is just when they have none to spare. On nine machines they read 100 bytes a node while they lagged, and 53 while they did not.

The promise: docs/internals/levels.md, "A job needs only its own input ... So falling behind adds no work."

The cause: `Schedule::slices_of` in crates/engine/runs/src/write/schedule.rs cuts a partition's run that is over 60 s old into slices
of time, and a window takes some slices of every partition. A run's files are sorted by id, so each window that has a slice of a run
reads nearly all of it.

The right result: after a backlog of 145 s, windows read no more bytes than the partitions' runs hold. `--control` has a backlog of
25 s, after which they read three quarters of those.
"""

# Open: levels that lag read more for each node
# By hand: it times something, or takes much of the machine
from rig import *

BACKLOG = 25 if "--control" in sys.argv else 100

c = Cluster(*SMALL, "--memory", "1GiB")
c.stop("compact0", signal.SIGTERM)
load = f"--phases ingest --tree t --nodes 20k --depth 1k --writer-changes 2 --settle 0 --compress --warmup 0 --seconds {BACKLOG}"
load += " --writers 300 --rate 110k"
subprocess.run([BIN, "bench", "--url", c.url("ingest0"), *load.split()], capture_output=True, check=True)
time.sleep(0 if "--control" in sys.argv else 45)
c.start("compact0")


def has_caught_up():
    tree = must(c.url("query0"), "GET", "/v1/trees/t")
    return not tree["merge_lag_s"] and not tree["pack_lag_s"]


assert wait_for(has_caught_up, 120, pause=2), "the levels have not caught up"
merged = sum(
    metric(c, name, 'rootline_stage_written_bytes_total{stage="log_merge"}')
    for name in ["ingest0", "compact0"]
)
read = metric(c, "compact0", 'rootline_stage_read_bytes_total{stage="low_level"}')
print(f"the log's merges wrote {merged / 1e6:.0f} MB, and windows read {read / 1e6:.0f} MB")
assert merged > 50e6 and read > merged / 4
verdict(
    read > 1.05 * merged,
    f"windows that lagged read {read / merged:.1f} times the bytes of the partitions' runs",
)
