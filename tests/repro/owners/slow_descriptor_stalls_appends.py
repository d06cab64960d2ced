"""One key of the store is slow: a tree's descriptor. Appends to streams that are open already wait for it again and again, for two or
three times its delay.

Promise F13, and CHANGELOG.md: "one slow key holds up no append".
Cause: crates/engine/src/catalog/directory.rs, `cached`, trusts a descriptor for 6 s from the start of its read, and renews it only in the
last 2 s. After that each append waits in `reopen`, behind the renewal, at the forwarding node and again at the owner.

Expected: no append takes over 2.5 s while that key takes 4 s. --control slows no key.
"""

# Open: slow descriptor stalls appends

from rig_owners import *

check_appends_beside_slow_key(lambda _: "catalog/t")
