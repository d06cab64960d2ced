"""On one ingest node's way to the store, listings fail, while reads and writes pass. Another ingest node is killed. The first cannot find
the end of that one's log, but keeps its share of the partitions. So their appends stop for as long as the fault lasts, beside a sound
ingest node.

Promises F1 and F3. docs/architecture.md: a member that "makes no progress at the store" is suspended if the others do better.
Cause: crates/engine/src/store/liveness.rs, `probe`, lists nothing. So each probe passes, while each takeover fails, and
crates/engine/src/cluster/membership/progress.rs reports only the probes.

Expected: the sound node takes the partitions over. --control fails no listing.
"""

# Open: successor whose listings fail keeps partitions

from rig_owners import *

check_takeover_by(start_store(), lambda _, path, __: (502, b"no listing") if "list-type" in path else None)
