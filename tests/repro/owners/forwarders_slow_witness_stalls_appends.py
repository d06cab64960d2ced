"""One key of the store is slow: the witness of a query node. All appends that this node forwards, to any tree, wait for it again and
again, although their owner is sound and checks its own witness.

Promise F13, and CHANGELOG.md: "one slow key holds up no append".
Cause: crates/engine/src/catalog/directory.rs, `read`, confirms the node's witness whenever it renews a tree's descriptor. `cached` allows
2 s for that, and afterwards each append waits in `reopen`.

Expected: no append takes over 2.5 s while that key takes 4 s. --control slows no key.
"""

# Open: forwarders slow witness stalls appends

from rig_owners import *

check_appends_beside_slow_key(lambda witness: witness)
