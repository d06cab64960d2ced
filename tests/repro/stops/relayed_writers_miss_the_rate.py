"""4,000 writers offer 1.5M nodes/s in the benchmark's shape `relay`, where each batch waits for the acknowledgement of another writer's last.

Promise: the brief's rate, in every shape. 0.4.0 kept it.

Cause: that takes a mean acknowledgement under 250 ms. A batch waits for a look at its parent's log, for its slot, and for the record of the log's end
(ingest/parents.rs, ingest/log.rs, ingest/end.rs).

Expected: 1.5M nodes/s.
--control has the shape `scatter`, where each writer keeps its lineages."""

# By hand: it measures a rate, and takes 32 cores.
# Open: Writers that each wait for another's last batch do not keep 1.5M nodes/s.

import os
import re
import subprocess
import sys
from pathlib import Path

from rig import BIN, verdict

shape = "scatter" if "--control" in sys.argv else "relay"
measure = Path(__file__).parents[3] / "journal/compare-releases"
line = subprocess.check_output([measure, os.path.abspath(BIN), "7", shape], text=True)
print(line, end="")
assert line.startswith(f"{shape} rc0 "), "the benchmark has failed"
rate = float(re.search(r" rate ([\d.]+)M ", line)[1])
verdict(rate < 1.49, f"{shape} keeps {rate}M nodes/s")
