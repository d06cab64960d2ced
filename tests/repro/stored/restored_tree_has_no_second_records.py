"""A tree that `restore` has written has none of the second records, so one lost object reads as a smaller tree again.

Promise R13, W10, H5 and B1. docs/internals/promises.md says that a lost descriptor gives `corrupt`, that a lost stream's name comes back, and that a
missing slot gives `corrupt`. It excepts only a log's last 3 s, and objects "that 0.4.0 wrote".

Cause: backup/restore.rs writes neither `used-names/NAME`, `trees/ID/names/` nor `trees/ID/ends/P`. They come only with a takeover, the
next opening of that name and the next commit, which a tree that is only read never gets.

Expected: each loss gives an error or the right answer.
--control loses the same objects of the original tree."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, store = c.url("ingest0"), c.url("store0")
c.stop("compact0")  # so that the slots are still the only copy
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a = int(must(ingest, "POST", "/v1/trees/t/streams?name=job")["first_id"])
for n in range(6):
    append(ingest, "t", [node(a + n, a + n - 1 if n else None, ("log", "step"))])
time.sleep(6)
places = ("--endpoint", store, "--backups", "s3://rootline/saved")
assert run("backup", "t", "--store", "s3://rootline", *places)[0] == 0
assert run("restore", "t", "--store", "s3://rootline/new", *places)[0] == 0
c.stop("ingest0"), c.stop("query0")
prefix = "" if "--control" in sys.argv else "new/"
url, keys, wrong = f"s3://rootline/{prefix}".rstrip("/"), sorted(objects(store, prefix + "trees/")), []


def without(key, role, ask):
    kept = call(store, "GET", "/rootline/" + key)[1]
    call(store, "DELETE", "/rootline/" + key)
    verified = run("verify", "t", "--store", url, "--endpoint", store)[0]
    server = Node(role, url, store)
    status, body, _ = call(server.url, *ask)
    server.process.terminate(), server.process.wait()
    call(store, "PUT", "/rootline/" + key, kept)
    print(f"without {key}: verify exits {verified}; {status} {body[:110]}")
    return status, json.loads(body)


status, _ = without(prefix + "catalog/t", "query", ("GET", "/v1/trees/t"))
wrong += ["the tree is unknown"] * (status == 404)
status, body = without(
    (folder_slots_among(keys) if prefix else stored_slots(store))[-1], "query", ("GET", "/v1/trees/t/counts")
)
wrong += [f"counts give {body.get('total')} of 6"] * (status == 200 and body["total"] != 6)
name = next(key for key in keys if "/streams/" in key)
status, body = without(name, "ingest", ("POST", "/v1/trees/t/streams?name=job"))
wrong += ["the name gives another stream"] * (status == 200 and int(body["first_id"]) != a)
verdict(wrong, "after one lost object each: " + "; ".join(wrong))
