"""One ingest node's listings fail, and another is killed. The partitions that the first cannot take over move on only after 9 s.

Promise F3: appends resume within 5 s of a fault.
Cause: crates/engine/cluster/src/cluster/stuck.rs counts commands that have failed, and a request to the store fails only after 7 s.

Expected: no append waits for over 5 s. --control fails no listing.
"""

# By hand: It times takeovers.

from rig_owners import *

check_takeover_by(
    start_store(), lambda _, path, __: (502, b"no listing") if "list-type" in path else None, seconds=5
)
