"""M1, M7: a batch is held whole until it is saved, so a legal one of 60 MiB does not fit an ingest node with `--memory 64MiB`.

Expected: it is refused as too large, one of nearly a quarter of --memory is saved,
and the node's anonymous memory is at most a quarter over --memory. --control gives 256 MiB.
"""

from rig_arrow import *

MEMORY = 256 if "--control" in sys.argv else 64
c = Cluster(*SMALL, *INSTANT, "--memory", f"{MEMORY}MiB")
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t")
for mib in (60, 30, 15):
    try:
        chain(url, "t", mib, bodies=[os.urandom(1 << 20) for _ in range(mib)])
    except RuntimeError as refusal:
        assert mib > MEMORY / 4 and "too_large" in str(refusal) and "--memory" in str(refusal), refusal
peak = c.mib("ingest0") - c.mib("ingest0", "RssFile")
said = f"batches of up to 60 MiB took the ingest node to {peak} MiB of --memory {MEMORY}MiB"
print(said)
verdict(peak > 1.25 * MEMORY, said)
