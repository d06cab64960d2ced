"""While `rootline backup` and `rootline verify` run, each read of a manifest arrives with another bit flipped. The stored object is whole.

Promises R1 and R6: these commands exit with 75 for "try again", and `verify` names the objects that are damaged.
Cause: crates/engine/src/store/mod.rs, read_key, calls a record damaged after a few bad reads, although these differ from one another.
The objects that the commands read with `Store::examine` get the right answer.
Expected: both exit with 75. The remedy for a damaged manifest ends in dropping the tree.
--control garbles nothing."""

# Open: garbled reads fail a backup for good

import random

from rig_recovery import *

c = small_cluster()
store = c.url("store0")
plant(c.url("query0"), "t", ("crash", "boom"))


def answer(method, path, headers):
    if method == "GET" and re.fullmatch(r"/rootline/trees/\w+/0/manifest", path) and not IS_CONTROL:
        status, body, reply = call(store, method, path, None, dict(headers))
        body = bytearray(body)
        body[random.randrange(len(body))] ^= 1 << random.randrange(8)
        return status, bytes(body), reply


endpoint = Proxy(store, answer).url
codes = {words[0]: show(*words)[0] for words in (backup(endpoint, "t"), ["verify", "t", *at(endpoint)])}
do("verify", "t", *at(store))
verdict(1 in codes.values(), f"a whole manifest is called damaged, with the final exit codes {codes}")
