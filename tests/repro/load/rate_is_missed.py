"""Small machines take one shape for ten minutes: `old-forks`, or that in SHAPE, such as `shuffle` or `relay`.

Promise B10: the rate is kept.
Cause: in `old-forks` parents leave the cache. In the others, writers wait for one another's acknowledgements.
--control has a twentieth of the load for 30 s."""

# By hand: it takes the whole machine for 12 minutes, and 30 GB of disk.
# Open: Small machines miss the rate in `old-forks`, `shuffle` and `relay`.

from rig_bench import *

_, figures = on_small_machines(os.environ.get("SHAPE", "old-forks"))
said = f"{figures['appends']['nodes_per_s']:.0f} nodes/s of {RATE} are saved"
print(said)
verdict(figures["appends"]["nodes_per_s"] < 0.98 * RATE, said)
