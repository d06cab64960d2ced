"""`rootline recover` goes through all trees beside a running cluster. One is dropped after the command has listed it.

Promises R1, R8 and R9: it may run beside a busy cluster, covers all trees, and exits with 1 if damage remains that it cannot mend.
Cause: crates/server/src/recover.rs, run_recover, ends at any error but `corrupt`, so also at `unknown_tree`.
Expected: the later trees are recovered, or the command exits with 75. It must not fail for good.
--control drops nothing."""

# Open: recover stops at a dropped tree

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
c.stop("compact0", signal.SIGTERM)
lose_while_stopped(c, gap_in(c, "t"))
plant(url, "scratch")
reads = []


def holds(method, path):
    is_its = (method, path) == ("GET", "/rootline/catalog/scratch")
    reads.extend([path] * is_its)
    return is_its and len(reads) > 1


held = Held(store, lambda endpoint: ["recover", *at(endpoint)], holds)
if not IS_CONTROL:
    do("drop", "scratch", "--url", url)
code, said = held.end()
status = final(url, "GET", "/v1/trees/t/counts")[0]
verdict(
    code != 75 and status != 200,
    f"recover exits with {code} and {said.splitlines()[0]!r}, and the damaged tree still gives {status}",
)
