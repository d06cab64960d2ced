"""All nodes are killed just after three acknowledgements, and both copies of those slots are lost. When the nodes start, the store lists
the log's record of acknowledgements but denies it, as MinIO does with too few drives. The tree is silently shorter, and for good.

Promises B1 and B7, and docs/internals/promises.md: a read that denies a listed object never counts as an absence.
Cause: crates/engine/storage/src/log/acks.rs, read_acks, takes each 404 for an absence with no listing. The takeover then ends the epoch early.
Expected: all six nodes, or an error.
--control denies nothing."""

from rig_log import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
c.stop("compact0", signal.SIGTERM)
chain = Chain(url, "t").grow(3)
time.sleep(5)
before = set(stored_slots(store))
chain.grow(3)
c.stop("ingest0"), c.stop("query0")
lose(store, *set(stored_slots(store)) - before)
proxy = Proxy(store)
if not CONTROL:
    proxy.answer = lambda method, path, _: NO_SUCH_KEY if method == "GET" and "/acks/" in path else None
for name in "ingest0", "query0":
    reroute(c, name, proxy.url)
    c.start(name)
during = counted(url, "t", patience=10)
print("a new stream:", final(url, "POST", "/v1/trees/t/streams", patience=10)[:2])
proxy.answer = lambda *_: None
restart(c, "ingest0", "query0")
after = counted(url, "t")
print("verify:", *c.verify("t"))
verdict(
    any(isinstance(total, int) and total < 6 for total in (during, after)),
    f"of 6 acknowledged nodes, counts give {during} while the record is denied, and {after} afterwards",
)
