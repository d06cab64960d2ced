"""A pruned tree loses its `findings`. `recover --dry-run` exits with 1, as for damage that remains, but `recover` exits with 0.
On one store it gives the findings up, and on two it undoes the pruning.

Promise: the dry run says what the recovery would do.
Cause: in crates/engine/src/recover/mod.rs, `check_files` reads the pruned copy also after a dry run. And only `finish`, which a
dry run skips, calls `give_up_lost_findings`, so nothing warns that they will be given up.
Right: both exit with the same status. The control loses nothing.
"""

from rig_recovery import at, do, plant, prune
from rig_stripes import *


def statuses(url, stores):
    plant(url, "t", ("crash", "kept"), ("log", "removed"))
    do("close", "t", "--url", url)
    prune(url, "t")
    findings = f"trees/{must(url, 'GET', '/v1/trees/t/incarnation')['incarnation']}/findings"
    for store in [] if CONTROL else stores:
        assert call(store, "DELETE", "/rootline/" + findings)[0] == 204
    runs = [run("recover", *more, *at(",".join(stores))) for more in (["--dry-run"], [])]
    print(*runs, sep="\n")
    return [code for code, _ in runs]


one, two = small_cluster(), TwoStores({**KEYS, "ROOTLINE_REPLICA_LAG": "900"})
found = [statuses(one.url("query0"), [one.url("store0")]), statuses(two.url, two.stores)]
verdict(
    any(planned != done for planned, done in found),
    f"the dry run and the recovery exit with {found[0]} on one store, and with {found[1]} on two",
)
