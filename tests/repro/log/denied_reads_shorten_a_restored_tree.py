"""Two denied reads make a restored tree answer without its last append.

Promises B6, B7, H5 and docs/internals/promises.md: "A read that fails, is garbled or denies a listed object never counts as an
absence or as damage." The store lists every object, and denies two of them once each: the last slot in the
partition's folder, and the record of that log's end.

Cause: `loss_in_old_log` in crates/engine/storage/src/partition/old_log.rs only glances at the record. Its listing shows
the slot, but one that `is_next` is taken to have been written since, although nothing appends to a restored folder.

Right result: the whole count, or a retryable error. With --control the store answers those reads with 500.
"""

from rig_log import *

c = small_cluster()
store = c.url("store0")
c.stop("compact0", signal.SIGTERM)
chain = Chain(c.url("ingest0"), "t").grow(5)
for command, bucket in ("backup", "s3://rootline"), ("restore", "s3://rootline/new"):
    code, said = run(command, "t", "--store", bucket, "--backups", "s3://backups", "--endpoint", store)
    assert code == 0, said
[record] = [key for key in objects(store, "new/") if "/ends/" in key]
to_deny = {"/rootline/" + key for key in (record, receipts(store, "new/")[-1])}


def deny_once(method, path, _):
    if method == "GET" and path in to_deny:
        to_deny.discard(path)
        return s3_error(500, "InternalError", "try again") if CONTROL else NO_SUCH_KEY
    return None


count = counted(Node("query", "s3://rootline/new", Proxy(store, deny_once).url).url, "t")
verdict(count != chain.count, f"a count of {chain.count} acknowledged events gives {count}")
