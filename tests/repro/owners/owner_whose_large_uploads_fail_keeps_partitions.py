"""On one ingest node's way to the store, uploads over 32 KiB fail, while smaller ones pass, as behind a proxy with a broken buffer.
Its commits of 48 KiB never succeed, but it keeps its partitions. So their appends stop for as long as the fault lasts, beside two
sound ingest nodes. 0.7.0 moves the partitions.

Promise F3: appends resume within 5 s of a single fault. docs/architecture.md: a member that "makes no progress at the store" is suspended
if the others do better.
Cause: crates/engine/src/store/liveness.rs, `probe`, splits the stalled commit's bytes over four keys, and passes once any one part
is written. It also never repeats more than 1 MiB. So crates/engine/src/cluster/detector.rs, `by_progress`, sees a sound node.

Expected: the partition moves, and the appends are saved. --control fails every upload of that node, which is noticed.
"""

# Open: owner whose large uploads fail keeps partitions

from rig_owners import *

store, is_failing = start_store(), threading.Event()
MOST_BYTES = -1 if CONTROL else 32 << 10


def answer(method, _, headers):
    if method == "PUT" and len(headers.body) > MOST_BYTES and is_failing.is_set():
        return 502, b"the upload was lost"


query, *_ = [start_node(role, store).url for role in ("query", "ingest", "ingest")]
owner = start_node("ingest", Proxy(store, answer).url)
settle(query, 4)
must(query, "PUT", "/v1/trees/t?partitions=32")
appender = Appender(query, "t", stream_at(query, "t", owner.url), body_bytes=48 << 10, pause=0.2)
assert wait_for(appender.saved, 20)
is_failing.set()
since = time.time()
time.sleep(40)
wait = appender.longest_wait(since)
print(
    f"{appender.saved(since)} appends in 40 s; the longest wait: {wait:.1f} s; the last error: {appender.last_error}"
)
state = "still serves" if owner.url in serving(query) else "is suspended"
verdict(wait > 20, f"an append waited for {wait:.0f} s, and the node {state}")
