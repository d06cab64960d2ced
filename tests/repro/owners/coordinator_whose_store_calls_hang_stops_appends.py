"""The coordinator is the only compact node, and its writes to the store hang. The ingest node is killed and started again at once.
It gets no seat, so appends wait for about 15 s, although every other node reaches the store. 0.7.0 takes under 3 s.

Promise F3: appends resume within 3 s of a kill, even if the coordinator is gone too, and within 5 s of another fault.
Cause: crates/engine/src/cluster/detector.rs, `by_progress`, compares a member only with others of its role, and here there are none. So
the coordinator is doubted only after `STALE_AFTER`, which is 15.5 s (crates/engine/src/cluster/membership/state.rs, `doubts_coordinator`).

Expected: another node coordinates, and the appends resume within 8 s. --control lets the coordinator reach the store.
"""

# Open: coordinator whose store calls hang stops appends
# By hand: It times a takeover.

from rig_owners import *

store, is_hanging = start_store(), threading.Event()


def answer(method, *_):
    if method == "PUT" and is_hanging.is_set():
        time.sleep(1000)


coordinator = start_node("compact", Proxy(store, answer).url)
query, _, owner = [start_node(role, store) for role in ("query", "query", "ingest")]
settle(query.url, 4)
assert coordinator_known_to(query) == coordinator.url
must(query.url, "PUT", "/v1/trees/t")
appender = Appender(query.url, "t", stream(query.url, "t"))
assert wait_for(appender.saved, 20)

if not CONTROL:
    is_hanging.set()
owner.end()
since = time.time()
start_node("ingest", store, "--listen", owner.url.removeprefix("http://"), wait=False)
wait_for(lambda: appender.saved(since), 60, pause=0.1)
wait = appender.longest_wait(since)
print(f"the longest wait: {wait:.1f} s; the last error: {appender.last_error}")
verdict(wait > 8, f"appends waited for {wait:.0f} s after the ingest node was started again")
