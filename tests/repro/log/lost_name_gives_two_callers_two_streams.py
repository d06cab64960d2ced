"""Two callers of `streams?name=job` get two streams, so a job that runs twice saves its nodes twice.

Promises W8, F6 and F7: every caller gets the same stream, and the loss of a stream's name gives no wrong answer.

The first caller's node has written the name, and its write of the name's copy is slow. The store loses the name.
A second caller finds neither object, and writes both with a stream of its own.

Cause: crates/engine/src/ingest/named.rs, `open_named`. The first caller's write of the copy fails, and the `claim`
that follows returns the second caller's stream. That result is dropped, and the first caller gets its own.

Right: the copy decides, and both get the same stream. The control loses nothing.
"""

# Open: after the loss of a young name, two callers get two streams

from rig_store import *

c = Cluster(*SMALL, *INSTANT)
ingest, store = c.url("ingest0"), c.url("store0")
is_sent, may_land = threading.Event(), threading.Event()


def delay_the_copy(method, path, _):
    if method == "PUT" and path.endswith("/names/job"):
        is_sent.set()
        may_land.wait(30)


def job(url):
    first = int(must(url, "POST", "/v1/trees/t/streams?name=job")["first_id"])
    append(url, "t", [node(first, None, ("log", "started"), key="boot")])
    return first


slow = Node("query", "s3://rootline", Proxy(store, delay_the_copy).url)
must(ingest, "PUT", "/v1/trees/t")
earlier = ThreadPoolExecutor().submit(job, slow.url)
assert is_sent.wait(30), "the name's copy was not written"
(name,) = (key for key in objects(store, "trees/") if key.endswith("/streams/job"))
if "--control" not in sys.argv:
    assert call(store, "DELETE", "/rootline/" + name)[0] == 204
later = job(ingest)
may_land.set()
streams = {earlier.result(), later}
saved = must(ingest, "GET", "/v1/trees/t/keys?key=boot")["ids"]
verdict(
    len(streams) > 1, f"one name gave {len(streams)} streams, and the job's node is saved {len(saved)} times"
)
