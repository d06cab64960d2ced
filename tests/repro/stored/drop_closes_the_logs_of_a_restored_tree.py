"""The store fails in the middle of a drop, and comes back as a copy from just before it. The drop goes on, closes the logs of a tree that is live there,
and gives 200. The tree is then listed, and `PUT` says that it exists, but every append gets `unknown_tree`, until it is dropped again.

Promise W1, W2 ("the name is free") and R12. The exceptions in docs/internals/promises.md are deletes and commits that cross a restore with no failure between.

Cause: catalog/closing.rs writes its fences with no look at the descriptor after a failure, and the witness misses a loss of under 4 s.
catalog/lifecycle.rs, finish_drop, succeeds although the descriptor is live again, and `create` does not notice closed logs.

Expected: after `PUT`, the tree takes appends, whether it is the old one or a new one.
--control takes the copy when the drop has begun."""

from rig_gateway import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, gateway = c.url("ingest0"), Gateway(c)
c.stop("compact0", signal.SIGTERM)
must(url, "PUT", "/v1/trees/t?partitions=1")
append(url, "t", [node(stream(url, "t"), None)])
outage = Proxy(gateway.store, lambda *_: s3_error(503, "ServiceUnavailable", "outage")).url
is_control, raised, failed = "--control" in sys.argv, threading.Event(), threading.Event()


def watch(method, path):
    if method == "PUT" and "/witnesses/" in path:
        raised.set()
    if method == "PUT" and (is_slot(path) or path.endswith("/0/manifest")) and not failed.is_set():
        gateway.store = outage
        failed.set()


gateway.holds = watch
while not raised.wait(0.2):
    must(url, "GET", "/v1/trees/t")
time.sleep(0.2)
if not is_control:
    gateway.replicate()
with ThreadPoolExecutor() as pool:
    dropped = pool.submit(call, url, "DELETE", "/v1/trees/t")
    assert failed.wait(20)
    if is_control:
        gateway.replicate()
    time.sleep(0.3)
    gateway.store = gateway.replica
    print("the drop:", dropped.result()[:2])
gateway.restart_nodes()

must(url, "PUT", "/v1/trees/t")
status, body, _ = call(url, "POST", "/v1/trees/t/streams")
verdict(status == 404, f"`PUT` gives 200, and opening a stream {status} {body.decode()}")
