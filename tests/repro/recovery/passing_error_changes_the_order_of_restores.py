"""The first reads of the newest backup's `snapshot` fail. `restore --all` might then take it for the oldest.

Promise, docs/operating/recovery.md: `--all` restores the newest first, which decides the rules that 0.8.0 has saved.
Right: the order is the same as without the errors. --control fails no read."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
for tree in ("older", "young"):
    plant(url, tree)
    do(*backup(store, tree))
    time.sleep(2)
errors = [] if IS_CONTROL else [(500, "InternalError"), (503, "SlowDown"), (403, "AccessDenied")]


def fail(method, path, _):
    if method == "GET" and path.endswith("/young/snapshot") and errors:
        return s3_error(*errors.pop(), "for now")


code, said = show(*restore(Proxy(store, fail).url, "--all"))
verdict(
    code or said.index("restored young") > said.index("restored older"), "the newest is not restored first"
)
