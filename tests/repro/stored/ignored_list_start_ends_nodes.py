"""A store that ignores where a listing should start passes the start-up check. Then an ordinary restart of an ingest node ends a query node with
"the store has lost a write", and sound `since` tokens are refused for good.

Promises D3, D5, X6, F8. docs/operating/stores.md names Azurite, with no version, and Azurite ignores `startFrom` up to 3.36.0
(https://github.com/Azure/Azurite/pull/2688). The proxy does the same with S3's `start-after`.

Cause: store/mod.rs, Store::list_page, takes whatever keys come back, and store/probe.rs lists after its scratch key but ignores the answer.
lsm/continuity.rs merged_epoch_before then takes the log's first fence for the one after the slot. Also, jobs/collect.rs collect_derived deletes all that
"follows" `A`, which is now a dropped tree's fences and closed manifests too.

Expected: the nodes refuse such a store at the start, or all works.
--control passes the parameter on."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
store = c.url("store0")
for name in ["ingest0", "query0", "compact0"]:
    c.stop(name)


def ignore_start(method, path, headers):
    if "start-after=" in path and "--control" not in sys.argv:
        return call(store, method, re.sub("&start-after=[^&]*", "", path))[:2]


proxy = Proxy(store, ignore_start).url
start = lambda role: Node(role, "s3://rootline/own", proxy)
ingest = start("ingest")
if ingest.process.poll() is not None:
    print("refused:", ingest.said()[-200:])
    verdict(False, "")
query, compact = start("query"), start("compact")
must(ingest.url, "PUT", "/v1/trees/t?partitions=1")
a = stream(ingest.url, "t")
append(ingest.url, "t", [node(a, None, ("log", "root"))])
since = must(query.url, "GET", "/v1/trees/t/events")["since"]
append(ingest.url, "t", [node(a + 1, a, ("log", "before the restart"))])
ingest.process.terminate()
ingest.process.wait()
ingest = start("ingest")
append(ingest.url, "t", [node(a + 2, a + 1, ("log", "after it"))])
assert wait_for(lambda: must(ingest.url, "GET", "/v1/trees/t")["merge_lag_s"] == 0, 60), "no merge"

print("a count:", *call(query.url, "GET", "/v1/trees/t/counts")[:2])
time.sleep(2)
has_stopped = query.process.poll() is not None
if has_stopped:
    print("the query node has ended:", query.said().strip().splitlines()[-1][:200])
    query = start("query")
status, body, _ = call(query.url, "GET", f"/v1/trees/t/events?since={since}")
print("the token:", status, body[:260].decode())
verdict(
    has_stopped or status != 200,
    f"on a store that ignores a listing's start, a sound token gets {status}"
    + ", and a query node ends" * has_stopped,
)
