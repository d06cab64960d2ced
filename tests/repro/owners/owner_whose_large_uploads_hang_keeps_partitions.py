"""On one ingest node's way to the store, uploads over 32 KiB get no answer, while smaller ones pass. Its commits of 48 KiB never succeed,
but it keeps its partitions for over 80 s. So their appends stop for as long, beside two sound ingest nodes.

Promise F3: appends resume within 5 s of a single fault.
Cause: crates/engine/ingest/src/ingest/route.rs, `run_at`, notes a failure only if the command returns. One that hangs is dropped by
`until_moved_or_late` in `follow_owner`, so crates/engine/cluster/src/cluster/stuck.rs hears nothing until the upload itself is given up.

Expected: the partition moves, and the append is saved within 50 s. --control answers those uploads with 502, which is noticed.
"""

from rig_owners import *

store, is_faulty = start_store(), threading.Event()


def answer(method, _, headers):
    if method == "PUT" and len(headers.body) > 32 << 10 and is_faulty.is_set():
        time.sleep(0 if CONTROL else 1000)
        return 502, b"the upload was lost"


query, *_ = [start_node(role, store).url for role in ("query", "ingest", "ingest")]
owner = start_node("ingest", Proxy(store, answer).url)
settle(query, 4)
must(query, "PUT", "/v1/trees/t?partitions=32")
first = stream_at(query, "t", owner.url)
is_faulty.set()
appender = Appender(owner.url, "t", first, body_bytes=48 << 10)  # as clients follow `Rootline-Route`
wait_for(appender.saved, 90)
wait = appender.longest_wait()
print(f"the longest wait: {wait:.1f} s; the last error: {appender.last_error}")
state = "still serves" if owner.url in serving(query) else "is suspended"
verdict(wait > 50, f"an append waited for {wait:.0f} s, and the node {state}")
