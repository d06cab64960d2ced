"""In a versioned bucket, a log's listing has 100 pages of delete markers, at 0.1 s each. One request for one page gets 503, once. The
backup fails. So the longer the walk, the likelier it is that no backup finishes.

Promises: F9 (a request is retried for 7 s) and R4.
Cause: store/listing.rs `walk` answers a failed page by beginning the listing again, and gives that 7 s to pass the furthest page. It
cannot, if the pages before took longer.
Expected: the backup succeeds.
--control fails no request.
"""

from rig_store import *

PAGES, failures = 100, [] if "--control" in sys.argv else [s3_error(503, "SlowDown", "Slow down")]
c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, store = c.url("ingest0"), c.url("store0")
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a = stream(ingest, "t")
append(ingest, "t", [node(a, None, ("log", "root"))])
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
    if page == 90 and failures:
        return failures.pop()
    time.sleep(0.1)
    entries = [] if page else re.findall("<Contents>.*?</Contents>", listed()[1].decode(), re.S)
    before = "".join(entry for entry in entries if re.search("<Key>(.*?)<", entry)[1] < markers_at)
    return (
        200,
        f"<ListBucketResult><IsTruncated>true</IsTruncated>{before}<NextContinuationToken>{page + 1}</NextContinuationToken></ListBucketResult>".encode(),
    )


places = ("--store", "s3://rootline", "--backups", "s3://rootline/safe", "--backups-endpoint", store)
code, said = run("backup", "t", *places, "--endpoint", Proxy(store, walk_markers).url)
print("backup: exit", code, said[-300:])
verdict(code, "one 503 fails the backup")
