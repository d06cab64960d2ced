"""A freeze of three of nine ingest nodes for 8 s starts a storm of takeovers, which stops most appends for minutes.

Promises F3 (appends resume within 5 s), F4 (a shared overload suspends nobody) and M7 (slowness adds no load).

The load is the benchmark's fleet of 1,000 trees, which the calm cluster carries with half of its twelve cores.
The freeze comes after 105 s, when the light trees have their longest logs, and their merges are all about to fall due.

Cause, in crates/engine. The feedback loop is: takeovers, slow nodes, late releases, fenced logs, more takeovers.

1. Nothing bounds the takeovers that run at once (ingest/mod.rs, `Ingest::owner`). Each reads up to two minutes of its
   partition's pieces, 256 at a time (log/partition/follow.rs, `read_pieces`). That fills the CPU of every ingest node.
2. When partitions move back, the successor gives the live owner 2 s to release each (log/partition/epochs.rs,
   `RELEASE_PATIENCE`). If one of hundreds of answers is late, `stop_writer` fences that owner's whole log.
3. That ends all the owner's partitions, also those that were not moving (log/writer/mod.rs, `Writer::run`). Each needs a
   takeover of its own, which leads back to 1.

Two things feed it. The coordinator suspends the busy nodes and reinstates them seconds later (cluster/coordinator.rs,
`find_failed` and `reinstate`), and each change moves partitions. And a takeover runs to its end although the roster has
since given the partition to another node: `Partition::take_over` only asks whether the tree is open.

Right: the rate is back soon after the nodes wake. This allows 45 s. The control has no freeze.
"""
# Open: short freeze starts a storm of takeovers
# By hand: it needs twelve cores of its own and 8 GB of disk, and takes six minutes

from rig_load import *

RATE, CALM, FROZEN, WATCHED, ALLOWED, STEP = 200_000, 105, 8, 180, 45, 15
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:12])
c = Cluster("--ingest", "9", "--query", "1", "--compact", "2")
bench, meter = start_fleet(c, RATE), Meter(c)
calm = [meter.after(STEP)[APPENDED] for _ in range(CALM // STEP)]
assert calm[-1] > 0.9 * RATE, "this machine does not carry the load"

zone = [] if IS_CONTROL else c.names("ingest")[1::3]
for number, pause in (signal.SIGSTOP, FROZEN), (signal.SIGCONT, 0):
    for name in zone:
        c.signal(name, number)
    time.sleep(pause)
takeovers, rates = meter.last[TAKEOVERS], []
meter.after(0)
while len(rates) < WATCHED // STEP and (len(rates) < 4 or min(rates[-4:]) < 0.8 * RATE):
    rates.append(meter.after(STEP)[APPENDED])
    assert bench.poll() is None, open(f"{c.dir}/logs/bench.log").read()[-500:]

low = [rate for rate in rates if rate < 0.8 * RATE]
verdict(
    STEP * len(low) > ALLOWED,
    f"after a freeze of {FROZEN} s, appends ran at {100 * sum(low) / max(len(low), 1) / RATE:.0f}% of their rate for "
    f"{STEP * len(low)} of the next {STEP * len(rates)} s, with {meter.last[TAKEOVERS] - takeovers:.0f} takeovers and "
    f"{logged(c, 'another node has fenced it')} fenced logs",
)
