"""A partition's nodes are merged, and its slots collected. Then its manifest alone goes back to a version from before the merge. Calls get
`corrupt`, name a slot as missing, and advise `rootline recover`. That gives up every node, although their run's file is sound and the
newest manifest would bring them back. It says that none were readable.

Promise, in docs/operating/recovery.md: an append is lost only if each copy is absent or damaged. An older manifest is to be put back.
Cause: crates/engine/storage/src/jobs/gate.rs, note_manifest, raises the watermark only to version 1 before slots are deleted. So nothing names
the manifest, and give_up.rs, visit_from, looks for files of runs only if there is no manifest at all.
Expected: the recovery refuses and names the manifest, or the nodes stay.
--control leaves the manifest alone."""

from rig_log import *
from rig_recovery import at, show

c = small_cluster()
store, url, NODES = c.url("store0"), c.url("query0"), ("ingest0", "query0", "compact0")
c.stop("compact0", signal.SIGTERM)
chain = Chain(url, "t").grow(20)
folder = partition_folder(receipts(store)[0])
older = {folder + "manifest": call(store, "GET", f"/rootline/{folder}manifest")[1]}
c.start("compact0")
collect_logs(c)
for name in NODES:
    c.stop(name, signal.SIGTERM)
put_back(store, {} if CONTROL else older)
files = objects(store, folder + "data/")
assert files

code, said = show("recover", *at(store))
for name in NODES:
    c.start(name)
total = counted(url, "t")
verdict(
    isinstance(total, int) and total < chain.count,
    f"recover exits with {code} beside {len(files)} sound files of runs, and counts then give {total} of {chain.count} nodes",
)
