"""The runs of journal/scale-to-0.7.0.md on one machine: two thirds of their machines, as pinned cores, under two thirds of their load."""

from rig import *

MACHINES, CORES, LINK_BYTES = 2, 4, 150e6
IS_CONTROL = "--control" in sys.argv
RATE, QUERIERS, SECONDS = (50_000, 8, 30) if IS_CONTROL else (1_000_000, 133, 600)


def bench(c, *options):
    """The figures of the last phase. `rootline bench` checks every answer, and fails on a wrong one."""
    urls = ",".join(c.url(name) for name in c.names("ingest") + c.names("query"))
    options += () if "--keys" in options else ("--keys", "false")
    command = [BIN, "bench", "--json", "--url", urls, "--store-url", c.url("store0"), *map(str, options)]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)["phases"][-1][
        "figures"
    ]


def on_small_machines(shape, *options):
    """The cluster, and the figures of appends beside queries for rare kinds."""
    roles, cores = ("ingest", "query", "compact"), sorted(os.sched_getaffinity(0))
    if len(cores) < (len(roles) * MACHINES + 1) * CORES:
        print("SKIPPED: too few cores")
        sys.exit()
    c = Cluster(*(word for role in roles for word in (f"--{role}", str(MACHINES))), "--memory", "4GiB")
    for name in (name for role in roles for name in c.names(role)):
        own, cores = cores[:CORES], cores[CORES:]
        c.stop(name, signal.SIGTERM)
        c.procs[name]["command"][:0] = ["taskset", "-c", ",".join(map(str, own))]
        c.start(name)
    os.sched_setaffinity(0, cores)
    subprocess.run(
        ["taskset", "-apc", ",".join(map(str, cores)), str(c.procs["store0"]["pid"])],
        capture_output=True,
        check=True,
    )
    history = ["--nodes", "500k", "--depth", "20k"] if IS_CONTROL else ["--nodes", "8M", "--depth", "400k"]
    return c, bench(
        c,
        *("--shape", shape, *options, *history, "--writer-changes", 200, "--settle", 30, "--phases", "rare"),
        *("--rate", RATE, "--writers", RATE // 375, "--queriers", QUERIERS, "--seconds", SECONDS),
        *("--store-faults", json.dumps({"links": {"*": LINK_BYTES}})),
    )
