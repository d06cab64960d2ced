"""A partition's manifest loses its newest versions, as when the wrong version is put back. One more node is appended before anyone
notices. Then the newest manifest is put back, as docs/operating/operating.md says.

Promises: R14 (docs/internals/promises.md "A store that loses one object", row "its newest versions": Rootline deletes nothing more, and spares the files
of jobs that the manifest has not numbered), and R2 (`verify` exits with 1 for damage; here it exits with 75, "has no slot").
Cause: only the search for orphans spares such files. The next claim takes the same job number (format/jobs.rs `Jobs::claim`), and
store/mod.rs `upload` overwrites the later job's file, the only copy of its nodes. Meanwhile the collected slots read as the log's end.
Expected: the later file is kept, so that the newest manifest brings its nodes back.
--control appends nothing in between.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
nodes = ("ingest0", "query0", "compact0")


def put_back(version):
    [c.stop(name) for name in nodes]
    assert call(store, "PUT", "/rootline/" + manifest, version)[0] == 200
    print("verify:", c.verify("t"))
    [c.start(name) for name in nodes]
    answer = call(query, "GET", f"/v1/trees/t/nodes/{f + 99}/path")
    print("path:  ", answer[0], answer[1][:140])
    return answer[0]


must(ingest, "PUT", "/v1/trees/t?partitions=1")
f = stream(ingest, "t")
append(ingest, "t", [node(f, None, ("log", "root"))])
collect_logs(c)
time.sleep(3)
manifest = next(key for key in objects(store, "trees/") if key.endswith("/0/manifest"))
older = call(store, "GET", "/rootline/" + manifest)[1]
append(ingest, "t", [node(f + i, f + i - 1, ("log", os.urandom(20).hex())) for i in range(1, 100)])
collect_logs(c)
time.sleep(3)
newest = call(store, "GET", "/rootline/" + manifest)[1]
files = {key: size for key, size in objects(store, "trees/").items() if "/0/data/" in key}

put_back(older)
if "--control" not in sys.argv:
    try:
        append(ingest, "t", [node(stream(ingest, "t"), None, ("log", "one more"))], patience=10)
    except RuntimeError as refusal:
        print(refusal)
time.sleep(8)
changed = [key for key, size in files.items() if objects(store, "trees/").get(key) != size]
status = put_back(newest)
verdict(
    changed,
    f"a merge overwrote {changed}; with the newest manifest back, the path to an acknowledged node gives {status}",
)
