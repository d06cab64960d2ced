"""Something deletes one fence that was merged long ago, as a clean-up of old objects under `log/` would.

Promise (promises.md, "A store that loses one object"): "a fence that was merged: Nothing". Cause: `merged_epoch_before`
(lsm/continuity.rs) takes the next stored slot for the end of an epoch, and never checks that the fences it meets follow one another.
The loss therefore reads as a restore. Expected: the follower's token and the next backup go on, or fail as `corrupt` and name the
fence. They must not be told that the tree has lost appends.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
backup = lambda: run(
    "backup",
    "t",
    "--store",
    "s3://rootline",
    "--endpoint",
    store,
    "--backups",
    "s3://rootline/saved",
    "--backups-endpoint",
    store,
)


def root():
    first = stream(ingest, "t")
    append(ingest, "t", [node(first, None, ("log", "step"))])


must(ingest, "PUT", "/v1/trees/t?partitions=1")
root()
since = must(query, "GET", "/v1/trees/t/events?since=now")["since"]
assert backup()[0] == 0, backup()
for _ in range(2):
    c.stop("ingest0")
    c.start("ingest0")
    root()
collect_logs(c)
assert len(must(query, "GET", f"/v1/trees/t/events?since={since}")["nodes"]) == 2
call(store, "DELETE", "/rootline/" + receipts(store)[1])
status, reply, _ = call(query, "GET", f"/v1/trees/t/events?since={since}")
code, said = backup()
print(f"the token: {status} {reply[:220]}\nthe backup: {code} {said[:220]}\nverify: {c.verify('t')}")
verdict(
    status == 400 or code and "has lost" in said,
    "a sound tree that lacks one old fence refuses its tokens and its backup as if it had been restored",
)
