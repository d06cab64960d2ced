"""While each request to the store takes 5.5 s, and succeeds, appends time out, and so do most of their resends. 0.4.0 acknowledges one every 22 s.

Promise F12 (a slow store does not stop appends); F9: a request is given 7 s.

Cause: 729e134 added reads after the write (ingest/log.rs, commit: confirm_in_log), and an append on a slow store now takes over four rounds in
its owner, where it took three. COMMAND_DEADLINE (ingest/mod.rs) is still 20 s, and each resend begins its own rounds again.

Expected: the append is acknowledged, slowly.
--control has requests of 2.5 s."""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t")
first = stream(url, "t")
append(url, "t", [node(first, None)])
c.faults(slow_key_rate=1, slow_key_ms=2500 if "--control" in sys.argv else 5500)
time.sleep(10)
began, status = time.time(), 0
while status != 200 and time.time() < began + 45:
    status, body, _ = call(url, "POST", "/v1/trees/t/nodes", {"nodes": [node(first + 1, first)]})
    print(f"{time.time() - began:.0f} s: {status} {body[:90]}")
verdict(
    status != 200,
    "on a store that answers every request in 5.5 s, neither an append nor its resend was acknowledged",
)
