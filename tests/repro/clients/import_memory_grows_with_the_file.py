"""An import holds some bytes for each node of its file.

Expected: 20 million nodes take at most 100 MiB more than 4 million. --control imports 4 million twice.
"""

# Open: The memory of an import grows with the file's nodes.
# By hand: it takes a release build, and 3 GB of disk

from rig_import import *


def peak_mib(tree, nodes):
    file = f"{c.dir}/{tree}.parquet"
    rows = (
        f"select 'n' || i as key, 'n' || (nullif(i, 0) - 1) // 2 as parent_key from range({nodes}) as rows(i)"
    )
    duckdb.sql(f"copy ({rows}) to '{file}'")
    # Two cores, since each has buffers of its own. A child's ru_maxrss would begin at this process's.
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    process = subprocess.Popen(["taskset", "-c", cores, BIN, "import", tree, file, "--url", c.url("ingest0")])
    peak_kib = 0
    while process.poll() is None:
        with open(f"/proc/{process.pid}/status") as status:
            peak_kib = max([peak_kib, *map(int, re.findall(r"VmHWM:\s+(\d+)", status.read()))])
        time.sleep(0.05)
    assert process.returncode == 0
    return peak_kib >> 10


small = peak_mib("small", 4_000_000)
large = peak_mib("large", 4_000_000 if "--control" in sys.argv else 20_000_000)
said = f"the imports took {small} and {large} MiB"
print(said)
verdict(large > small + 100, said)
