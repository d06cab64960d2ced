"""A store that lists a receipt and once does not give it makes a pruning fail for good, and spends its policy.

Promises B7, H5 and docs/internals/promises.md: "A read that fails, is garbled or denies a listed object never counts as an
absence or as damage." The store loses nothing.

Cause: `fences` in crates/engine/admin/src/backup/files.rs leaves out a listed fence for which `slot_nonce` gives `None`.
The check of the copy then misses it, and `Retention::lead` records damage.

Right result: the pruning waits, and ends once the store gives the object. With --control the store answers 500.
"""

from rig_log import NO_SUCH_KEY, reroute, restart
from rig_retention import *

c = small_cluster()
proxy, url, store = Proxy(c.url("store0")), c.url("query0"), c.url("store0")
reroute(c, "compact0", proxy.url)
restart(c, "compact0")
campaign(url)
do("close", "t", "--url", url)
assert wait_for(lambda: any("/0/data/" in key for key in objects(store)), 60, 0.1)
[receipt], reads = receipts(store), []


def deny(method, path, _):
    if method == "GET" and path.endswith(receipt):
        reads.append(path)
        if len(reads) == 2:
            return s3_error(500, "InternalError", "try again") if CONTROL else NO_SUCH_KEY
    return None


proxy.answer = deny
do("retain", "t", "--after", "1s", "--keep", "crash", "--url", url)
assert wait_for(lambda: not described(url)["policy"], 90, 0.2) and reads
status, reply = ask(url, "GET", "/v1/trees/t/prune")
verdict(
    status != 200, f"the policy is gone, the tree is {described(url)['state']}, and its pruning gives {reply}"
)
