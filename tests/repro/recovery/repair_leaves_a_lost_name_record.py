"""`used-names/t` is lost. `verify --repair` calls the tree sound, and does not write it again. When the descriptor is lost later,
the tree is gone in silence: `recover` and `backup --all` exit with 0 without it, and its name can be created again, empty.

Promise: docs/operating/recovery.md says that `--repair` writes a small record that repeats others again, whether it is damaged or lost, and
docs/internals/promises.md that a lost descriptor gives `corrupt`.
Cause: crates/engine/admin/src/verify/records.rs, `flaws`, looks at that record only `if_damaged`. The same holds for `ends/P`, `watermark`,
`names/NAME` and a project's copy.
Right: `--repair` writes it again.
--control damages the record in place of deleting it."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
for tree in ("t", "other"):
    plant(url, tree)
for name in nodes_of(c):
    c.stop(name, signal.SIGTERM)
call(
    store,
    *(("PUT", "/rootline/used-names/t", b"x" * 20) if IS_CONTROL else ("DELETE", "/rootline/used-names/t")),
)
do("verify", "t", "--repair", *at(store))

assert call(store, "DELETE", "/rootline/catalog/t")[0] == 204
codes = [show(*words)[0] for words in (["recover", *at(store)], backup(store, "--all"))]
verdict(
    0 in codes,
    f"after a repair, a lost descriptor goes unnoticed: `recover` and `backup --all` exit with {codes}",
)
