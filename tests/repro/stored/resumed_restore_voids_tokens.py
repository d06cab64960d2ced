"""A restore into a new store is killed near its end. The scheduled backup runs once more, with nothing new to copy, and the restore is run
again. It succeeds, but copies everything a second time, under a new incarnation. Every `since` token and cursor is refused for good, though
the store never held the tree and nothing was lost. The first attempt's files stay for ever.

Promises: R10 (in a new store, tokens hold unless they cover lost appends), R8 (a restore can be run again).
Cause: backup/restore.rs `restored` puts the snapshot's time into the manifests, so `was_used` takes those that the first attempt has left
for a tree that lived in this store.
Expected: the token holds.
--control leaves out the backup in between.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store = c.url("ingest0"), c.url("store0")
words = lambda verb, bucket, endpoint=store: [
    verb,
    "t",
    "--store",
    f"s3://{bucket}",
    "--endpoint",
    endpoint,
    "--backups",
    "s3://backups",
    "--backups-endpoint",
    store,
]
must(url, "PUT", "/v1/trees/t")
append(
    url, "t", [node(int(must(url, "POST", "/v1/trees/t/streams?name=job")["first_id"]), None, ("log", "run"))]
)
token = must(url, "GET", "/v1/trees/t/events?since=now")["since"]
print(run(*words("backup", "rootline")))


def kill_at_names(method, path, _):
    if method == "PUT" and "/streams/" in path:
        first.kill()


first = subprocess.Popen([BIN, *words("restore", "new", Proxy(store, kill_at_names).url)], env=KEYS)
assert first.wait() == -9
if "--control" not in sys.argv:
    print(run(*words("backup", "rootline")))
print(run(*words("restore", "new")))
answer = call(Node("query", "s3://new", store).url, "GET", f"/v1/trees/t/events?since={token}")[:2]
print(answer)
verdict(answer[0] != 200, "a token that covers no lost append is refused in a store that never held the tree")
