"""A partition moves to a second owner, whose log is merged and collected. The first owner still has its log. Then the manifest, the
watermark and the last receipt are lost. The tree answers with the first owner's nodes alone, and `recover` reports no loss.
`verify` calls it sound, although a merged file with the other nodes is still there.

Promise, docs/operating/recovery.md: a manifest is written again from the logs if they have all that it needs. Otherwise `recover` names it.
Cause: `manifest_by_receipts` and `add_epochs_from_logs` in crates/engine/admin/src/repair/mend/manifests.rs take the epochs that are
left for all. `later_runs::rule_out` looks at the merged files only before a cut.
Right: each tree has its nodes or is `corrupt`, or its status shows the loss. The control keeps the receipts and files.
"""

# By hand: it waits for a collection

from rig_log import *

c = Cluster("--ingest", "2", "--query", "1", "--compact", "1", *INSTANT, "--memory", "512MiB")
store, url, names = c.url("store0"), c.url("query0"), [f"t{n}" for n in range(16)]
c.stop("ingest1", signal.SIGTERM)
c.procs["ingest0"]["env"]["ROOTLINE_REPLICA_LAG"] = "900"
restart(c, "ingest0")


def logs():
    return {place_of(slot)[0] for slot in stored_slots(store)}


def about(name, what):
    return must(url, "GET", f"/v1/trees/{name}/{what}")


def owner(name):
    return about(name, "status")["partitions"][0]["owner"]


for name in names:
    Chain(url, name).grow(2)
first = logs()
c.start("ingest1")
assert wait_for(lambda: c.url("ingest1") in map(owner, names), 30)
moved = [name for name in names if owner(name) == c.url("ingest1")]
folders = [f"trees/{about(name, 'incarnation')['incarnation']}/0/" for name in moved]
for name in moved:
    Chain(url, name).grow(3)
c.stop("ingest1", signal.SIGTERM)
assert wait_for(lambda: logs() <= first, 120)

for name in "ingest0", "query0", "compact0":
    c.stop(name)
for folder in folders:
    keys, lost = list(objects(store, folder)), [folder + "manifest", folder + "watermark"]
    if not CONTROL:
        lost += keys if "--whole-folder" in sys.argv else folder_slots_among(keys)[-1:]
    for key in lost:
        assert call(store, "DELETE", "/rootline/" + key)[0] == 204
for name in "ingest0", "query0", "compact0":
    c.start(name)
before = [str(counted(url, name))[:11] for name in moved]
code, _ = recover(store)
short = [name for name in moved if counted(url, name) == 2 and not about(name, "status")["recoveries"]]
verdict(short, f"trees of 5 nodes count {before}; `recover` exits with {code}, and {short} then have 2")
