"""One key of the store answers reads slowly: the copy of one slot that was written first. Its other copy is sound. All appends of that
owner wait for the slow key.

Promise F13, and CHANGELOG.md: "one slow key holds up no append".
Cause: before a slot is acknowledged, the slots before it are read. crates/engine/src/log/keys.rs, `has_any`, reads their copies one after
the other, so it never tries the second while the first is slow. Only writes have a key that stands in.

Expected: no append takes over 2.5 s while that key takes 5 s. --control slows no key.
"""

# Open: one slow copy of a slot stalls appends

from rig_owners import *

store, is_armed, slow = start_store(), threading.Event(), []


def answer(method, path, _):
    if method == "GET" and is_slot(path) and is_armed.is_set():
        is_armed.clear()
        slow.append(path)
    if path in slow[:1] and not CONTROL:
        time.sleep(5)


query = start_node("query", store).url
owner = start_node("ingest", Proxy(store, answer).url).url
must(query, "PUT", "/v1/trees/t")
appenders = [Appender(owner, "t", stream(query, "t")) for _ in range(4)]
time.sleep(3)
since = time.time()
is_armed.set()
assert wait_for(lambda: slow, 10)
time.sleep(18)
wait = max(appender.longest_wait(since) for appender in appenders)
print(
    f"the slow key: {slow[0]}; the writers' longest waits: {[round(it.longest_wait(since), 1) for it in appenders]}"
)
verdict(wait > 2.5, f"one copy of one slot took 5 s, and appends waited for {wait:.1f} s")
