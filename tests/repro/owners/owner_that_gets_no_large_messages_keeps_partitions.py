"""On the way to one ingest node, a connection hangs once it carries over 1,400 bytes at a time, as with a wrong packet size. Heartbeats
pass, and batches do not. The node keeps its partitions, so their appends stop for as long as the fault lasts, beside two sound ones.

Promise F3: appends resume within 5 s of a single fault. F1: a cut costs time.
Cause: crates/engine/src/cluster/detector.rs judges a member's links by small calls alone (`by_answers` and `by_connections`). A sender
whose batches never arrive (crates/engine/src/cluster/messenger.rs, `forward_to_the_end`) does not tell the coordinator.

Expected: the partition moves, and the append is saved. --control holds messages of every size, which is noticed.
"""

# Open: owner that gets no large messages keeps partitions

from rig_owners import *

store, is_faulty = start_store(), threading.Event()
MOST_BYTES = 0 if CONTROL else 1400


def pass_on(_, data, is_reply):
    if is_faulty.is_set() and not is_reply and len(data) > MOST_BYTES:
        time.sleep(1000)
    return data


query, *_ = [start_node(role, store).url for role in ("query", "ingest", "ingest")]
with socket.create_server(("127.0.0.1", 0)) as free:
    address = f"127.0.0.1:{free.getsockname()[1]}"
    door = Relay("http://" + address, pass_on)
start_node("ingest", store, "--listen", address, "--advertise", door.url)
settle(query, 4)
must(query, "PUT", "/v1/trees/t?partitions=32")
appender = Appender(query, "t", stream_at(query, "t", door.url), body_bytes=2000, pause=0.2)
assert wait_for(appender.saved, 20)
is_faulty.set()
since = time.time()
wait_for(lambda: appender.saved(since), 45)
wait = appender.longest_wait(since)
print(f"the longest wait: {wait:.1f} s; the last error: {appender.last_error}")
state = "still serves" if door.url in serving(query) else "is suspended"
verdict(wait > 20, f"an append of 2 kB waited for {wait:.0f} s, and the node {state}")
