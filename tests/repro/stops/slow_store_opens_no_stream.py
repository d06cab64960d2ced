"""While each request to the store takes 5.5 s, and succeeds, no stream can be opened or sealed, within a client's 30 s, try after try. So a worker that starts
then can append nothing. 0.4.0 mostly answers both in 22 to 28 s.

Promise F12 (a slow store does not stop appends); F9: a request is given 7 s.

Cause: the record of the log's end (ingest/end.rs) adds to a quiet commit's rounds, which now pass COMMAND_DEADLINE (ingest/mod.rs) or a client's 30 s.
An append outlives its request (ingest/slow.rs), so its resend succeeds. Opening and sealing (ingest/owner.rs) begin again with each try.

Expected: both succeed, at once or when they are tried again.
--control has requests of 2.5 s."""

# By hand: it times something, and takes over a minute.

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url = c.url("ingest0")
for tree in "ab":
    must(url, "PUT", f"/v1/trees/{tree}?partitions=1")
    first = stream(url, tree)
c.faults(slow_key_rate=1, slow_key_ms=2500 if "--control" in sys.argv else 5500)
time.sleep(8)


def succeeds(path):
    for _ in range(3):
        began = time.time()
        status, body, _ = call(url, "POST", path, timeout=30)
        print(f"{path}: {status} after {time.time() - began:.0f} s {body[:90]}", flush=True)
        if status == 200:
            return True
    return False


with ThreadPoolExecutor() as pool:
    opened, sealed = pool.map(succeeds, ["/v1/trees/a/streams", f"/v1/trees/b/streams/{first}/seal"])
verdict(not (opened and sealed), f"in three tries each: opened {opened}, sealed {sealed}")
