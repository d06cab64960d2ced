"""A stream is opened by name, and the store fails, and comes back as a copy from before that. The name's write is repeated into the copy. From then on the
name gives a stream that was never opened, so every append to it gets a final 400, and an import that uses the name can never go on.

Promise W10, W7 and R12. The exceptions in docs/internals/promises.md are deletes and commits that cross a restore with no failure between.

Cause: ingest/named.rs, claim, swaps with no look at the witness or the log after a failure, and open_named never checks a stored name's stream.

Expected: the name gives a stream that takes appends.
--control takes the copy when the stream has been opened."""

from rig_gateway import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, gateway = c.url("ingest0"), Gateway(c)
must(ingest, "PUT", "/v1/trees/t?partitions=1")
is_control, failed = "--control" in sys.argv, threading.Event()
outage = Proxy(gateway.store, lambda *_: s3_error(503, "ServiceUnavailable", "outage")).url


def fail_at_the_name(method, path):
    if method == "PUT" and path.endswith("/job") and not failed.is_set():
        gateway.store = outage
        failed.set()


if not is_control:
    gateway.replicate()
gateway.holds = fail_at_the_name
threading.Thread(target=call, args=(ingest, "POST", "/v1/trees/t/streams?name=job"), daemon=True).start()
assert failed.wait(20)
if is_control:
    gateway.replicate()
time.sleep(0.3)
gateway.store = gateway.replica
time.sleep(2)
gateway.restart_nodes()

id = must(ingest, "POST", "/v1/trees/t/streams?name=job")["first_id"]
status, body, _ = call(ingest, "POST", "/v1/trees/t/nodes", {"nodes": [node(id, None)]})
print("an append to the named stream:", status, body, "verify:", *c.verify("t", gateway.store))
verdict(status == 400, "the stream that the name gives was never opened")
