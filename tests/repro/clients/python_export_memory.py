"""Python's `tree.export()` over 1.6 GB of sparse snapshots, read batch by batch and thrown away.

Expected: memory that does not grow with the tree, as with `rootline export`. Parts are cut by their compressed size, and the
client holds whole parts decoded, so here it holds the whole tree. Needs the client installed.
"""

from rig_arrow import *

c = Cluster(*SMALL, *INSTANT)
ingest, query, peaks = c.url("ingest0"), c.url("query0"), []
READ = (
    "import rootline, sys; print(sum(b.num_rows for b in rootline.Client(sys.argv[1]).tree(sys.argv[2]).export()), 'nodes', end='')\n"
    "print('', next(int(l.split()[1]) >> 10 for l in open('/proc/self/status') if l.startswith('VmHWM')))"
)
for tree, nodes in [("small", 160), ("large", 1600)]:
    must(ingest, "PUT", f"/v1/trees/{tree}")
    first = stream(ingest, tree)
    for a in range(0, nodes, 40):
        put(
            ingest,
            tree,
            first + a,
            [signed(first) if a + i else NONE for i in range(40)],
            "snapshot",
            [os.urandom(10_000) + bytes(1 << 20) for _ in range(40)],
        )
    settle(query, tree)
    said = subprocess.run(
        [sys.executable, "-c", READ, query, tree], capture_output=True, text=True, check=True, timeout=100
    ).stdout.split()
    peaks.append(int(said[-1]))
    print(f"{said[0]} nodes of 1 MiB: the client peaks at {peaks[-1]} MiB", flush=True)
verdict(
    peaks[1] > peaks[0] + 800, f"the client's memory grows with the tree, from {peaks[0]} to {peaks[1]} MiB"
)
