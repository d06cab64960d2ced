"""After a young partition's manifest is lost, a query node says for good that an acknowledged node does not exist.

Promise R14: "a lost manifest gives `corrupt`", "No swap begins it again" (docs/internals/promises.md, "A store that loses one object"); B6, H5 and W3:
a query sees every earlier acknowledged append, and `unknown_node` means absent. Nothing is lost here but the manifest, and the node
that is denied was acknowledged after that.

Cause: lsm/lost_manifest.rs, Unwritten::confirm, takes a lost manifest for an empty one while the log's first commit is still there (12 s after
the first merge). Job numbers then start at 0 again (format/jobs.rs), so the next merge overwrites data/../0000000000000000 with other bytes.
A node that had read the old file keeps its index under that name (lsm/view.rs, Source::cached_index), and accepts the new manifest once its version
is higher (lsm/continuity.rs, continues).

Expected: the path, `corrupt`, a retryable error, or a node that stops. Never `unknown_node`.
--control leaves the manifest alone."""

from rig_store import *

control = "--control" in sys.argv
c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
keys = lambda part: [key for key in objects(store, "trees/") if part in key and "/runs/" not in key]
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a = stream(ingest, "t")
append(ingest, "t", [node(a, None, ("log", "root"))])
wait_for(lambda: keys("/data/"), 20)
time.sleep(0.5)
must(query, "GET", f"/v1/trees/t/nodes/{a}/path")
time.sleep(6)

if not control:
    call(store, "DELETE", "/rootline/" + keys("manifest")[0])
for name in (
    "compact0",
    "ingest0",
):  # they stop by themselves at their next look; a supervisor starts them again
    c.stop(name)
for name in ("ingest0", "compact0"):
    c.start(name)
    if name == "ingest0":
        try:
            append(ingest, "t", [node(a + 1, a, ("crash", "child"))], patience=20)
        except RuntimeError as refusal:
            print(refusal)
            verdict(False, "")
time.sleep(22)  # merged and collected

answers = []
for _ in range(3):
    answers.append(call(query, "GET", f"/v1/trees/t/nodes/{a + 1}/path")[:2])
    print("query node: ", *answers[-1])
    time.sleep(3)
print("query node, search:", *call(query, "GET", "/v1/trees/t/events?kinds=crash")[:2])
print("ingest node:", *call(ingest, "GET", f"/v1/trees/t/nodes/{a + 1}/path")[:2])
verdict(
    any(status == 404 for status, _ in answers), "a query node answers unknown_node for an acknowledged node"
)
