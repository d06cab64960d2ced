"""A compact node's upload has failed and waits for its retry when the node is paused. The store goes back to an older copy, the
other nodes are started on it, and new appends are acknowledged, merged and collected. Then the paused node wakes.

Promise (promises.md): pausing a node never costs an answer, and after a restore only a request that takes effect "with no failure
between" can do harm. Cause: the restored manifest gives its job numbers out again, so the new run has the old one's file names, and
`Store::upload` (store/mod.rs) retries with `PutMode::Overwrite` and, unlike deletes and slots, with no look at the witness.
Expected: the woken node exits and changes nothing, so what was acknowledged after the restore can still be read.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store, folder = c.url("ingest0"), c.url("query0"), c.url("store0"), c.dir + "/store"
keys = lambda part: {key: size for key, size in objects(store, "trees/").items() if "/0/" + part in key}


def chain(text, nodes):
    first = stream(ingest, "t")
    append(
        ingest,
        "t",
        [node(first + i, first + i - 1 if i else None, ("log", f"{text} {i}")) for i in range(nodes)],
    )
    return first + nodes - 1


must(ingest, "PUT", "/v1/trees/t?partitions=1")
for name in ["ingest0", "query0", "compact0"]:
    c.stop(name)
c.signal("store0", signal.SIGSTOP)
shutil.copytree(folder, c.dir + "/copy")
c.signal("store0", signal.SIGCONT)
c.start("ingest0")

# The store answers this node's uploads with 500 for a moment. All else passes.
failed = threading.Event()
proxy = Proxy(
    store,
    lambda method, path, _: (
        (failed.set() or s3_error(500, "InternalError", "try again"))
        if method == "PUT" and "/data/" in path
        else None
    ),
)
old = Node("compact", "s3://rootline", proxy.url)
chain("lost with the restore", 50)
assert failed.wait(30), "no merge began"
time.sleep(0.3)
old.process.send_signal(signal.SIGSTOP)
time.sleep(0.3)
proxy.answer = lambda *_: None

c.stop("ingest0")
c.stop("store0")
shutil.rmtree(folder)
os.rename(c.dir + "/copy", folder)
for name in ["store0", "ingest0", "query0", "compact0"]:
    c.start(name)
leaf = chain("acknowledged after the restore", 300)
collect_logs(c)
before = keys("data/")
print("before it wakes:", before, "verify", c.verify("t")[0], flush=True)

old.process.send_signal(signal.SIGCONT)
wait_for(lambda: old.process.poll() is not None, 15)
c.stop("query0")
c.start("query0")
status, reply, _ = call(query, "GET", f"/v1/trees/t/nodes/{leaf}/path")
print(
    f"it exits with {old.process.poll()}; now: {keys('data/')}\npath: {status} {reply[:200]}\nverify: {c.verify('t')}"
)
verdict(
    status != 200 or len(json.loads(reply)["nodes"]) != 300,
    "a retried upload replaced the only copy of 300 nodes that were acknowledged after the restore",
)
