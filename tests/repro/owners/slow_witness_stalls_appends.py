"""One key of the store is slow: the witness of one of three ingest nodes. Every append that follows a pause of 0.4 s in that node's log
waits for it, for as long as the key is slow, and the node keeps its partitions.

Promise F13, and CHANGELOG.md: "one slow key holds up no append". Also F3.
Cause: crates/engine/src/log/writer/requests.rs, `write`, reads the witness beside each slot that follows a `SILENCE`, and the witness has
a single key. The node's probes (crates/engine/src/store/liveness.rs, `probe`) try other keys, so it is never suspended.

Expected: from 10 s after the fault began, no append takes over 2.5 s while that key takes 4 s. --control slows no key.
"""

# Open: slow witness stalls appends

from rig_owners import *

store, is_slow, witness = start_store(), threading.Event(), []


def answer(method, path, _):
    if path in witness and is_slow.is_set():
        time.sleep(4)


way = Proxy(store, answer).url
query, *_ = [start_node(role, way).url for role in ("query", "ingest", "ingest")]
others = objects(store, "witnesses/").keys()
owner = start_node("ingest", way).url
(key,) = objects(store, "witnesses/").keys() - others
witness.append("/rootline/" + key)
settle(query, 4)
must(query, "PUT", "/v1/trees/t?partitions=32")
appender = Appender(query, "t", stream_at(query, "t", owner), pause=0.5)
assert wait_for(appender.saved, 20)
if not CONTROL:
    is_slow.set()
time.sleep(10)
since = time.time()
time.sleep(25)
wait = appender.longest_wait(since)
print("the waits:", [round(end - start, 1) for start, end in appender.waits if end > since][:12])
state = "still serves" if owner in serving(query) else "is suspended"
verdict(
    wait > 2.5,
    f"10 to 35 s after one key became slow, appends still wait for up to {wait:.1f} s, and the node {state}",
)
