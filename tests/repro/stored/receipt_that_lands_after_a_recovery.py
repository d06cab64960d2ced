"""The store goes back to a copy, every node ends, and `recover` finds nothing amiss. Then a dead node's write of a receipt lands.
The sound copy is `corrupt` until a second recovery.

Promise (docs/internals/promises.md): requests may arrive late, which can cost only time.

Cause: log/partition `find_loss` takes a receipt of an epoch that the manifest lacks for proof that the manifest has gone back.
A recovery that gives nothing up leaves no mark by which the receipt could be known as older than it.

Expected: the copy's one node.
--control lets the receipt land before the recovery."""

from rig_store import *

c = Cluster("--ingest", "1", "--query", "1", "--compact", "0", *INSTANT, "--memory", "512MiB")
query, store, folder = c.url("query0"), c.url("store0"), c.dir + "/store"
must(query, "PUT", "/v1/trees/t?partitions=1")
append(query, "t", [node(stream(query, "t"), None, ("log", "kept"))])
for name in ["ingest0", "query0", "store0"]:
    c.stop(name, signal.SIGTERM)
shutil.copytree(folder, folder + ".copy")
c.start("store0")
copied, late = objects(store), {}


def delay_receipts(method, path, headers):
    key = path.removeprefix("/rootline/")
    if method == "PUT" and folder_slots_among([key]) and key not in copied:
        late[path] = headers
        return s3_error(504, "GatewayTimeout", "it is still under way")


def land():
    path, headers = min(late.items())
    assert call(store, "PUT", path, headers.body, dict(headers))[0] in (200, 412)


owner = Node("ingest", "s3://rootline", Proxy(store, delay_receipts).url)
assert wait_for(lambda: call(owner.url, "POST", "/v1/trees/t/streams", timeout=2) and late, 60)
owner.process.kill()
c.stop("store0")
shutil.rmtree(folder)
os.rename(folder + ".copy", folder)
c.start("store0")

if "--control" in sys.argv:
    land()
code, said = recover(store)
assert code == 0, said
if "--control" not in sys.argv:
    land()
c.start("query0")
was_corrupt = is_corrupt(final(query, "GET", "/v1/trees/t/counts"))
if was_corrupt:
    c.stop("query0")
    code, said = recover(store)
    assert code == 0, said
    c.start("query0")
assert must(query, "GET", "/v1/trees/t/counts")["total"] == 1
verdict(was_corrupt, "the recovered tree is corrupt until a second recovery")
