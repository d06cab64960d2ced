"""In a bucket with versions, two days' delete markers in one log stop every backup, older `since` tokens, and the emptying of a dropped tree.

Promises R4, X6, L8. docs/operating/stores.md allows versions if they are kept "briefly", and docs/operating/operating.md says of such listings: "Collection goes on
meanwhile; only orphans stay". Each commit's slot is deleted, so a busy partition leaves 600,000 markers a day under log/, and no lifecycle
rule of S3 removes one in under a day. A listing must walk them (https://xuanwo.io/2025/02-why-s3-list-objects-taking-120s-to-respond), and may give
pages with no keys and a token for the next. The stand-in has no versions. Here the proxy walks a million markers in 10 s, and answers each request in 0.1 s.
On a real MinIO with versions, 100,000 markers passed, and 300,000 stopped the backup and the token.

Cause: store/mod.rs, Store::list and Store::list_page, give all the requests up to the next 1,000 *keys* one deadline of 7 s, and a retry throws the
store's token away. Only jobs/orphans.rs gets round that. backup/files.rs copy_fences lists the whole log, lsm/continuity.rs merged_epoch_before lists
from a token's slot to the next fence, and jobs/collect.rs delete_listed lists from the partition's start, and deletes nothing until it has a page.

Expected: each takes longer, and succeeds.
--control has 50,000 markers."""

from rig_store import *

PAGES = 5 if "--control" in sys.argv else 100
c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, store = c.url("ingest0"), c.url("store0")
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a = stream(ingest, "t")
append(ingest, "t", [node(a, None, ("log", "root"))])
since = must(c.url("query0"), "GET", "/v1/trees/t/events")["since"]
append(ingest, "t", [node(a + 1, a, ("log", "a day of appends"))])
fences = lambda: receipts(store)
markers_at = fences()[-1] + "0"
c.stop("ingest0")
c.start("ingest0")
append(ingest, "t", [node(a + 2, a + 1, ("log", "after a restart"))])
collect_logs(c)
assert len(fences()) == 2


def walk_markers(method, path, headers):
    query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(path).query))
    prefix, token = query.get("prefix", ""), query.pop("continuation-token", "")
    if (
        "list-type" not in query
        or not markers_at.startswith(prefix)
        or query.get("start-after", "") >= markers_at
    ):
        return None
    listed = lambda **more: call(store, "GET", "/rootline?" + urllib.parse.urlencode(query | more))[:2]
    page = int(token or 0)
    if page > PAGES:
        return listed(**{"start-after": markers_at})
    time.sleep(0.1)
    entries = [] if page else re.findall("<Contents>.*?</Contents>", listed()[1].decode(), re.S)
    before = "".join(entry for entry in entries if re.search("<Key>(.*?)<", entry)[1] < markers_at)
    return (
        200,
        f"<ListBucketResult><IsTruncated>true</IsTruncated>{before}<NextContinuationToken>{page + 1}</NextContinuationToken></ListBucketResult>".encode(),
    )


versioned, failed = Proxy(store, walk_markers).url, []
for name in ["query0", "compact0"]:
    c.stop(name, signal.SIGTERM)
default_lag = {**KEYS, "ROOTLINE_REPLICA_LAG": "900"}
query, compact = (Node(role, "s3://rootline", versioned, default_lag) for role in ["query", "compact"])

code, said = run(
    "backup",
    "t",
    "--store",
    "s3://rootline",
    "--endpoint",
    versioned,
    "--backups",
    "s3://rootline/safe",
    "--backups-endpoint",
    store,
)
print("backup: exit", code, said[-200:])
failed += ["backups"] * (code != 0)

for _ in range(3):
    status, body, _ = call(query.url, "GET", f"/v1/trees/t/events?since={since}")
    print("the token:", status, body[:160].decode())
    if status == 200:
        break
failed += ["tokens"] * (status != 200)

must(ingest, "DELETE", "/v1/trees/t")
data = lambda: [key for key in objects(store, partition_folder(markers_at) + "data/")]
is_emptied = wait_for(lambda: not data(), 75)
print(
    "the dropped tree's data files:",
    len(data()),
    "|",
    (compact.said().strip().splitlines() or [""])[-1][:200],
)
failed += ["the emptying of a dropped tree"] * (not is_emptied)
verdict(failed, "delete markers in a log stop " + ", ".join(failed))
