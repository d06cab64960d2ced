"""One plain chain of 1,150 nodes, each with a 4 MiB event that compresses well, is appended while the compact node is restarted
(so that one job gets it all, as after any outage of the compact nodes or a restore). Default memory. It needs 10 GB free.

Promises: F8 ("no process ends by itself"), L3, L8, M1, and L1 ("no copy is over 16 MiB").
Expected: the levels are built within --memory. Instead the compact node grows to twice --memory, panics ("payloads pass 4 GiB")
and exits with 101, and again after each restart. No tree of the cluster has a compact node until this tree is dropped.

Cause: levels/build/stretches.rs, join, joins stretches until they have 5,462 nodes, whatever their bytes, and lowest.rs makes
one draft of them. copy_stretches checks only that the *compressed* payloads fit. Then gather.rs, open_bucket, expands the
whole draft, and Bucket::payloads copies it into one Payloads, which counts in 32 bits. Only after that would Nodes::cut cut it.

--small: 600 events of 1 MiB and --memory 512MiB, with no restart. That shows the memory alone, and needs 2 GB.
--control: events of 4 KiB.
"""

from rig_arrow import *

small, control = "--small" in sys.argv, "--control" in sys.argv
NODES, SIZE, MIB = (600, 1 << 20, 512) if small else (1150, 4 << 20, 4096)
c = Cluster(*SMALL, *INSTANT, "--memory", f"{MIB}MiB")
ingest, query = c.url("ingest0"), c.url("query0")
must(ingest, "PUT", "/v1/trees/t")
if not small:
    c.stop("compact0", signal.SIGTERM)
first = stream(ingest, "t")
events = pa.StructArray.from_arrays(
    [pa.array(["snapshot"] * 10), pa.array([bytes(4096 if control else SIZE)]).take([0] * 10)],
    ["kind", "body"],
)
for at in range(first, first + NODES, 10):
    table = pa.table(
        {
            "id": ids(at, 10),
            "parent": pa.array(ids(at - 1, 10), mask=ids(at, 10) == first),
            "events": pa.ListArray.from_arrays(np.arange(11, dtype=np.int32), events),
        }
    )
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema, options=pa.ipc.IpcWriteOptions(compression="zstd")) as writer:
        writer.write_table(table)
    must(ingest, "POST", "/v1/trees/t/nodes", sink.getvalue().to_pybytes(), {"Content-Type": ARROW})
if not small:
    c.start("compact0")

deaths, peak, end = 0, 0, time.time() + 120
while deaths < 2 and time.time() < end:
    time.sleep(0.3)
    peak = max(peak, c.mib("compact0"))
    if not c.alive("compact0"):
        deaths += 1
        print(
            f"the compact node has ended by itself (status {c.stop('compact0')}) at {peak} MiB; starting it again",
            flush=True,
        )
        c.start("compact0")
    tree = must(query, "GET", "/v1/trees/t")
    if not tree["merge_lag_s"] and not tree["pack_lag_s"]:
        break
print(*[line[28:170] for line in open(c.dir + "/logs/compact-0.log") if " panic " in line][:1])
print(f"{tree['nodes']} nodes in {tree['bytes']} bytes, pack_lag_s {tree['pack_lag_s']:.0f}")
verdict(
    deaths > 0 or peak > 1.25 * MIB,
    f"the compact node ended {deaths} times, and took {peak} MiB of --memory {MIB}MiB",
)
