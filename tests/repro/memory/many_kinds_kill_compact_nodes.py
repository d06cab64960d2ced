"""One lineage has 6 million nodes, each with one event whose kind is 245 bytes long and different. All nodes have --memory 512MiB.
Under the hard limit that the manual advises, the compact node is killed again and again while the tree is loaded.

Promises: M1 (--memory bounds a node, and a hard limit a quarter above it is safe), and issue 78 ("no legal tree kills a node").

Cause, as far as it is traced: not the levels' jobs, which stay under 300 MiB if an ingest node has merged the logs first. It is the
partition's own jobs. ingest/src/compact/merge.rs reserves by stored bytes (log_merge_bytes, and LogSummary::memory_bytes, which
is 4 times the stored heads). A head lists its kinds, and these decode to dozens of times their stored size. Those jobs get no strikes.

Right: the compact node stays within 1.25 times its --memory.

--no-limit: nothing kills the node.
--control: the same strings are the events' bodies, and the kind is always "log".
"""

# Open: millions of kinds take a compact node past its memory
# By hand: it needs a release build, and takes minutes
import pyarrow.compute as pc
from rig_levels import *

MIB, BATCHES, NODES = 512, 300, 20_000
c = small_cluster(MIB, *INSTANT)
limit = HardLimit(c, "compact0", (8 if "--no-limit" in sys.argv else 1.25) * MIB)
first, logs = stream(c.url("ingest0"), "t"), pa.repeat(pa.scalar("log"), NODES)
for at in range(0, BATCHES * NODES, NODES):
    names = pc.binary_join_element_wise("k" * 238, pa.array(np.arange(at, at + NODES)).cast(pa.utf8()), "")
    kinds, bodies = (logs, names) if CONTROL else (names, logs)
    events = pa.StructArray.from_arrays([kinds, bodies.cast(pa.binary())], ["kind", "body"])
    parents = np.where(ids(at, NODES) == 0, NONE, ids(first + at - 1, NODES))
    post(
        c,
        encoded(
            first + at,
            parents,
            pa.ListArray.from_arrays(np.arange(NODES + 1, dtype=np.int32), events),
            "zstd",
        ),
    )
    if limit.kills >= 2:
        break

wait_for(lambda: limit.kills >= 2 or settle(c.url("ingest0"), "t", 2), 60)
limit.end()
print(f"runs by tier: {runs(c)}, lag {lag(c):.0f} s, peak {limit.peak} MiB")
verdict(
    limit.peak > 1.25 * MIB,
    f"the compact node took {limit.peak} MiB of --memory {MIB}MiB, and was killed {limit.kills} times",
)
