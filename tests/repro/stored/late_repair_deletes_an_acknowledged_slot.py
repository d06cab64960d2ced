"""A slot is lost, and the operator runs `rootline recover`. Its swap of the manifest is slow, so the operator runs it again. Appends resume,
and then the first swap lands. With --alone, that swap is answered with 503, tried again, and lands a second time.

Promise B1.

Expected: a node that was acknowledged after the recovery can be read.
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
