"""A log has a gap, and the operator gives up the two slots after it as docs/operating.md says. The request of `verify --repair` that removes the last is slow, and a second
repair does the work meanwhile. Appends resume, and the log uses those slots' numbers again. Then the request lands, and destroys an acknowledged node.
With --alone there is only one repair. Its request gets a 503, is repeated, and also takes effect late.

Promises: acknowledged nodes survive (B1); late writes at the store lose nothing (F10); of repairs, "Several may run at once" (docs/operating.md).

Cause: `set_strays_aside` in lsm/holes.rs frees a slot's key by a plain delete, although writers replace strays with `If-Match` and the key is used again
at once. A repair that is paused between its look and its delete does the same.

Expected: the node that was acknowledged after the repair stays.
--control lets the request land before the appends resume."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
store, url = c.url("store0"), c.url("ingest0")
REPAIR = ("recover", "--store", "s3://rootline", "--endpoint")
c.stop("query0")
must(url, "PUT", "/v1/trees/t?partitions=1")
first = stream(url, "t")
for n in range(3):
    append(url, "t", [node(first + n, None, ("log", "before"))])
c.stop("compact0")
c.stop("ingest0")
lose(store, stored_slots(store)[-3])

late, may_go = [], threading.Event()


def answer(method, path, headers):
    if method == "PUT" and path.endswith("/0/manifest") and not (late and "--alone" in sys.argv):
        late.append((method, path, headers.body, dict(headers)))
        if "--alone" in sys.argv:
            return s3_error(503, "ServiceUnavailable", "The request has timed out.")
        may_go.wait()


def land():
    if "--alone" in sys.argv:
        call(store, *late[0])
    may_go.set()
    print("the first repair exits with", slow.wait())


slow = subprocess.Popen([BIN, *REPAIR, Proxy(store, answer).url], env=KEYS)
atexit.register(slow.kill)
assert wait_for(lambda: late, 20, pause=0.05)
if "--alone" in sys.argv:
    assert slow.wait() == 0
else:
    code, said = run(*REPAIR, store)
    assert code == 0, said
if "--control" in sys.argv:
    land()

c.start("ingest0")
new = stream(url, "t")
append(url, "t", [node(new, None, ("crash", "after"))])
if "--control" not in sys.argv:
    land()
c.stop("ingest0")
c.start("query0")
status, body, _ = call(c.url("query0"), "GET", f"/v1/trees/t/nodes/{new}/path")
print(status, body[:300].decode(), run(*REPAIR, store), sep="\n")
verdict(status != 200, f"the path of an acknowledged node gives {status}")
