"""A run's file is lost. The operator asks `rootline recover --dry-run`, and then runs the recovery.

Promise: the dry run says what the recovery would do.
Expected: both exit with the same status.
--control loses nothing."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
plant(url, "t", ("crash", "kept"), ("log", "removed"))
do("close", "t", "--url", url)
prune(url, "t")  # This is the fastest way to a run.
folder = f"trees/{must(url, 'GET', '/v1/trees/t/incarnation')['incarnation']}/0/data/"
if not IS_CONTROL:
    call(store, "DELETE", "/rootline/" + min(objects(store, folder)))
planned, done = (show("recover", *more, *at(store))[0] for more in (["--dry-run"], []))
verdict(planned != done, f"the dry run exits with {planned}, and the recovery with {done}")
