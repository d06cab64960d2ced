"""A young partition's manifest is lost while no node runs. The operator asks `rootline recover --dry-run`, and then runs the recovery.

Promise R8, and the option's help: it only says what would be given up.
Cause: crates/engine/src/recover.rs, recover, skips rebuild_manifest in a dry run, and so plans from an empty manifest.
Expected: the dry run announces a loss only if the recovery has one. Here it makes a restore from an older backup look better.
--control loses nothing."""

# Open: dry run differs from the recovery

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
c.stop("compact0", signal.SIGTERM)
plant(url, "t", ("crash", "boom"))
for name in "ingest0", "query0":
    c.stop(name, signal.SIGTERM)
if not IS_CONTROL:
    call(store, "DELETE", f"/rootline/{partition_folder(receipts(store)[0])}manifest")
planned, done = do("recover", "--dry-run", *at(store)), do("recover", *at(store))
verdict(
    ("would give up" in planned) != ("gave up" in done),
    f"the dry run says {planned.splitlines()[0]!r}, and the recovery {done.splitlines()[0]!r}",
)
