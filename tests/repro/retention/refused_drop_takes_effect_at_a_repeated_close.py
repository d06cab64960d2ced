"""The store is full, and a drop is about to punch the card. Just then the store has room for a moment, and another operator's close is
confirmed. The drop gets 503, and its repeat gets 409 `conflict`, so the tree stays, and answers. Later the close is sent again, word
for word, as by a client that has lost the reply. That repeat deletes the tree.

Promise E12, docs/guides/retention.md#late-and-repeated-requests: with `revision`, a repeat changes nothing, and a late request that
might undo a later change gets `conflict` and never takes effect. journal/punch-card.md: the pattern of a drop that has lost is void.

Cause: `yield_to_punched_drop` in crates/engine/node/src/node/drops.rs looks for the pattern of `previous_revision()` also after a call
that has changed nothing. The void pattern stays on the card for as long as the store is full.

Right: the tree is whole at the end. With --control the close is not repeated.
"""

# By hand: it holds a request for most of the store's deadline
from rig_recovery import *

FULL = s3_error(507, "XMinioStorageFull", "no room")
c = small_cluster()
store, url = c.url("store0"), c.url("query0")
proxy = Proxy(store)
for name in nodes_of(c):
    reroute(c, name, proxy.url)
restart(c, nodes_of(c))
root = plant(url, "t")
for n in range(1, 5):
    append(url, "t", [node(root + n, root, ("log", os.urandom(100_000).hex()))])
assert wait_for(lambda: len(objects(store, "card/")) == 257, 30)
seen = "incarnation={incarnation}&revision={revision}".format(**must(url, "GET", "/v1/trees/t/incarnation"))
is_punching, is_closed = threading.Event(), threading.Event()


def answer(method, path, headers):
    """The deletes under card/ are slow, and the store has room meanwhile."""
    if method == "DELETE" and "/card/" in path or method == "POST" and b"card/" in headers.body:
        is_punching.set()
        is_closed.wait(6)
    elif method == "PUT" and (is_closed.is_set() or not is_punching.is_set()):
        return FULL


def send(method, path):
    status, said, _ = call(url, method, path, timeout=90)
    print(method, path.split("?")[0], status, said[:150])
    return status


proxy.answer = answer
drop = ThreadPoolExecutor().submit(send, "DELETE", f"/v1/trees/t?{seen}")
assert is_punching.wait(60)
assert send("POST", f"/v1/trees/t/close?{seen}") == 200
is_closed.set()
assert drop.result() == 503
assert send("DELETE", f"/v1/trees/t?{seen}") == 409
time.sleep(12)
assert path_status(url, "t", root + 4) == 200
if not IS_CONTROL:
    send("POST", f"/v1/trees/t/close?{seen}")
proxy.answer = lambda *_: None
time.sleep(12)
status = path_status(url, "t", root + 4)
verdict(
    status != 200, f"the drop got conflict, and after a repeat of the close the tree's nodes get {status}"
)
