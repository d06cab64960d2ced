"""The store loses its last two seconds, which hold no append, only a compact node's claim of a merge. That node is paused. Another
claims the same merge, gets the same job number, publishes it and collects the log. Then the first wakes, and finds nothing amiss.

Promise (promises.md): started again, the nodes serve what the copy holds, and pausing a node never costs an answer. Cause:
`Worker::update` (jobs/worker.rs) knows its jobs by number alone. The claim is gone, so it records `Garbage::Job(number)`, and the
collector deletes every file of that number without asking whether the manifest names it.
Expected: the run's files stay, and the nodes, all of which were in the copy, can be read.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store, folder = c.url("ingest0"), c.url("query0"), c.url("store0"), c.dir + "/store"
keys = lambda part: {key for key in objects(store, "trees/") if "/0/" + part in key}
must(ingest, "PUT", "/v1/trees/t?partitions=1")
c.stop("compact0")
copied, uploading, woken = threading.Event(), threading.Event(), threading.Event()
lock = threading.Lock()


def answer(method, path, _):
    """Copies the store just before the claim, and fails the job's upload until its node has been paused."""
    with lock:  # The claim is hedged while it waits.
        if method == "PUT" and path.endswith("/0/manifest") and not copied.is_set():
            c.signal("store0", signal.SIGSTOP)
            time.sleep(0.05)
            shutil.copytree(folder, c.dir + "/copy")
            c.signal("store0", signal.SIGCONT)
            copied.set()
    if method == "PUT" and "/0/data/" in path and not woken.is_set():
        return uploading.set() or s3_error(500, "InternalError", "try again")


old = Node("compact", "s3://rootline", Proxy(store, answer).url)
first = stream(ingest, "t")
append(ingest, "t", [node(first + i, first + i - 1 if i else None, ("log", f"step {i}")) for i in range(300)])
assert uploading.wait(30), "no merge began"
old.process.send_signal(signal.SIGSTOP)

for name in ["ingest0", "query0", "store0"]:
    c.stop(name)
shutil.rmtree(folder)
os.rename(c.dir + "/copy", folder)
for name in ["store0", "ingest0", "query0", "compact0"]:
    c.start(name)
collect_logs(c)
data = keys("data/")
print("before it wakes:", data, "verify", c.verify("t")[0], flush=True)

woken.set()
old.process.send_signal(signal.SIGCONT)
wait_for(lambda: data - keys("data/"), 60)
c.stop("query0")
c.start("query0")
status, reply, _ = call(query, "GET", f"/v1/trees/t/nodes/{first + 299}/path")
print(f"its exit code: {old.process.poll()}; deleted: {data - keys('data/')}\npath: {status} {reply[:200]}")
verdict(
    status != 200,
    "a live run was collected as the garbage of a lost job, with the only copy of 300 nodes that the copy held",
)
