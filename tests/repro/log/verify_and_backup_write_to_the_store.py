"""All nodes are killed, one between the two copies of a slot. Then `verify` without --repair, `backup` and `recover --dry-run` each
write to the store that they should only read. With credentials that may only read, they fail.

Promises R6 (`verify` writes only with --repair), R1 and R2.

Cause: Reader::judge (crates/engine/src/log/reader.rs) completes a half-written slot by Reader::copy, in any program, and fails if
it cannot.

Expected: all three succeed on a store that they may only read, and `verify` sends no write.
--control kills the nodes between two slots."""

# Open: verify and backup write to the store

from rig_log import *

DENIED = s3_error(403, "AccessDenied", "these credentials may only read")
c = small_cluster()
store = c.url("store0")
proxy = Proxy(store)
reroute(c, "ingest0", proxy.url)
c.stop("compact0", signal.SIGTERM), c.stop("query0", signal.SIGTERM)
restart(c, "ingest0")
chain = Chain(c.url("ingest0"), "t").grow(3)
if CONTROL:
    c.stop("ingest0")
else:
    write_half_a_slot(c, proxy, chain, s3_error(500, "InternalError", "try again"))

writes, failed = [], []
reader = Proxy(
    store, lambda method, path, _: None if method in ("GET", "HEAD") else writes.append(path) or DENIED
)
commands = [
    ("verify", "t"),
    ("backup", "t", "--backups", "s3://backups", "--backups-endpoint", store),
    ("recover", "--dry-run"),
]
for words in commands:
    writes.clear()
    code, said = run(*words, "--store", "s3://rootline", "--endpoint", reader.url)
    print(f"{words[0]}: exit code {code}; writes to {sorted(set(writes))}; {said[-200:]}")
    if code or writes and words[0] == "verify":
        failed.append(words[0])

before = objects(store)
assert c.verify("t")[0] == 0
written = sorted(objects(store).keys() - before.keys())
verdict(
    failed or written,
    f"{failed} fail or write where they may only read; where it may write, verify has written {written}",
)
