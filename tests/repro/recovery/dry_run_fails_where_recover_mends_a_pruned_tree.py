"""A pruned tree loses its `findings`. `recover --dry-run` exits with 1, as for damage that remains, but `recover` exits with 0.

Promise: the dry run says what the recovery would do.
Cause: in crates/engine/admin/src/repair/recover/mod.rs, `check_files` reads the pruned copy also after a dry run. And only `finish`, which a
dry run skips, calls `give_up_lost_findings`, so nothing warns that they will be given up.
Right: both exit with the same status. The control loses nothing.
"""

from rig_recovery import *

c = small_cluster()
url, store = c.url("query0"), c.url("store0")
plant(url, "t", ("crash", "kept"), ("log", "removed"))
do("close", "t", "--url", url)
prune(url, "t")
findings = f"trees/{must(url, 'GET', '/v1/trees/t/incarnation')['incarnation']}/findings"
if not IS_CONTROL:
    assert call(store, "DELETE", "/rootline/" + findings)[0] == 204
planned, done = [show("recover", *more, *at(store))[0] for more in (["--dry-run"], [])]
verdict(planned != done, f"the dry run exits with {planned}, and the recovery with {done}")
