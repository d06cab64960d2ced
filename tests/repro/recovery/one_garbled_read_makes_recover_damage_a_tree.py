"""`rootline recover` runs beside a sound, busy tree. A single read of a receipt arrives with a flipped bit, while that epoch is being
merged. The stored object is whole.

Promises R1, R2 and R8: the command may run beside a busy cluster, and sets aside only what was given up.
Cause: crates/engine/src/log/partition/give_up.rs, set_strays_aside, reads each receipt once and accepts any bytes. It takes one that
does not decode for a stray, and writes a void over it. Only a merge that is still to come writes the receipt again, and
crates/engine/src/verify/fences.rs, repair, takes the void for it.
Expected: the tree stays sound, and can be backed up.
--control garbles nothing."""

# Open: one garbled read makes recover damage a tree

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
last = plant(url, "t")
(receipt,), garbled = receipts(store), []


def grow():
    global last
    last += 1
    append(url, "t", [node(last, last - 1, ("log", os.urandom(20_000).hex()))])


def is_merged():
    return "floor: 0" not in inspect(c, partition_folder(receipt) + "manifest")


def answer(method, path, headers):
    if (method, path) == ("GET", "/rootline/" + receipt) and "range" not in headers and not garbled:
        garbled.append(path)
        status, body, reply = call(store, method, path, None, dict(headers))
        return status, body[:40] + bytes([body[40] ^ (not IS_CONTROL)]) + body[41:], reply


c.faults(hold={"method": "PUT", "key_contains": "/0/data/", "count": 1000})
assert wait_for(lambda: grow() or must(store, "GET", "/_stats")["held"], 150, pause=0), "no merge began"
time.sleep(0.3)
show("recover", *at(Proxy(store, answer).url))
c.faults()
assert wait_for(is_merged, 60)
commands = ["verify", "t", "--repair", *at(store)], ["recover", *at(store)], backup(store, "t")
codes = {words[0]: show(*words)[0] for words in commands}
verdict(
    any(codes.values()),
    f"after a recovery with one garbled read, a tree that was sound gives the exit codes {codes}",
)
