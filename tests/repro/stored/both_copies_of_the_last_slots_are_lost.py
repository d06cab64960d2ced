"""All nodes are killed just after three acknowledgements, and both copies of those slots are lost. The rest reads as the whole log.

Promise: a loss gives `corrupt`, never a shorter log. 0.7.0 gave that unless the record of the log's end was lost too.

Cause: the writer's witness vouches for a slot only up to 4 s later. A record before the acknowledgement would take a second round trip.

Expected: all six nodes, or an error.
--control deletes nothing."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--both")
runpy.run_path(str(Path(__file__).with_name("last_slots_lost_with_their_owner.py")))
