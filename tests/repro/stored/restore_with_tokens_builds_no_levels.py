"""A drop is undone in a running cluster that has a token, as every cluster beyond loopback must. Nobody appends to the tree afterwards.

Promises: R8 and R9 with L8 (once work ends, nothing lags), and docs/operating/deploying.md: deep paths are slow only "until the compact nodes have
built" the levels. The caveat on tokens is given for `verify --repair` alone, which prints a note.
Cause: backup/restore.rs `restore` drops the result of `nudge_from_outside`, which has no token and is refused. Nothing else wakes the compact
nodes until an append or a restart. `rootline_pack_lag_milliseconds` stays 0 meanwhile, so no alert fires.
Expected: the levels are built within a minute, or the restore says that no compact node could be told.
--control has no token.
"""

from rig_store import *

token = {"Authorization": "Bearer " + "a" * 64}
if "--control" not in sys.argv:
    os.environ["ROOTLINE_ADMIN_TOKEN"] = "a" * 64
c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ask = lambda method, path, body=None: must(c.url("ingest0"), method, "/v1/trees/t" + path, body, token)
spans = lambda: sum(level["spans"] for level in ask("GET", "/status")["levels"])
where = ["t", "--store", "s3://rootline", "--endpoint", c.url("store0"), "--backups", "s3://rootline/safe"]
ask("PUT", "")
f = int(ask("POST", "/streams")["first_id"])
ask(
    "POST",
    "/nodes",
    {"nodes": [node(f + i, f + i - 1 if i else None, ("log", "line")) for i in range(40000)]},
)
assert wait_for(spans, 60)
print(run("backup", *where))
ask("DELETE", "")
restored = run("restore", *where)
print(restored)
is_built = wait_for(spans, 60)
print("pack_lag_s:", ask("GET", "/status")["pack_lag_s"])
verdict(
    not is_built and "compact node" not in restored[1],
    "a tree that is restored into a cluster with tokens gets no levels, and nothing says so",
)
