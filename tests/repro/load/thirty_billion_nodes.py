"""Loads 30 billion nodes, and asks for paths 400,000 deep beside appends. Run it directly: it outlasts the suite's 15 minutes.

Promises B9 and B10: such a tree loads, and the queries' p99 is under 5 s.
--control loads a million."""

# By hand: it takes the whole machine for hours, and 1 TB of disk.

from rig_bench import *

if not IS_CONTROL and shutil.disk_usage(os.environ.get("WORK", tempfile.gettempdir())).free < 1e12:
    print("SKIPPED: too little disk")
    sys.exit()
small = ["--nodes", "1M", "--depth", "20k", "--rate", RATE, "--writers", 100, "--queriers", QUERIERS]
size = small if IS_CONTROL else ["--nodes", "30G", "--settle", 24 * 3600]
figures = bench(Cluster(), *size, "--writer-changes", 200 if IS_CONTROL else 2000, "--phases", "rare")
said = f"with {figures['tree']['nodes']:.0f} nodes, the queries' p99 is {figures['query_ms']['p99']:.0f} ms"
print(said)
verdict(figures["query_ms"]["p99"] > 5000, said)
