"""A slow query node that cannot call a partition's owner never finishes describing a tree that is being written and merged.

The promise: queries are answered beside appends, and their time does not depend on how fast the log grows.

The cause: `read_epoch` takes a listed end as `CaughtUp` only if the manifest that it reads afterwards has `anchor <= until`. Between the
listing and that manifest lie the other rounds of `find_distant_end`: a directory, the record (twice or more) and the probes.
This partition is merged about every 10 s, and a heavy one every 2 s. Once those rounds take longer, every reading is thrown away, although
`--replica-lag` keeps every slot for 15 minutes and so no end can be a collected one.

The right result: each description is answered within 60 s. `--control` lets the node call the owner, with the same slow store.
"""

# Open: a reader without the owner is outrun by merges
# By hand: it times something, or takes much of the machine
from rig_owners import *

DELAY, PATIENCE, CALLS = float(os.environ.get("DELAY", "2")), 60, 4

store, callers, is_cut, delay = start_store(), set(), False, 0


def pass_on(link, data, is_reply):
    """Shuts out the nodes that had not called before the cut. A call has its magic, two bytes of version, and its sender's id."""
    if not is_reply and (sender := data.partition(b"RLCA")[2][2:10]):
        if not is_cut:
            callers.add(sender)
        link.is_cut = sender not in callers
    return b"" if link.is_cut else data


compact = start_node("compact", store)
with socket.create_server(("127.0.0.1", 0)) as free:
    address = f"127.0.0.1:{free.getsockname()[1]}"
ingest, door = f"http://{address}", Relay(f"http://{address}", pass_on)
start_node("ingest", store, "--listen", address, "--advertise", door.url, "--commit-interval", "40")
must(ingest, "PUT", "/v1/trees/t?partitions=1")
writers = [Appender(ingest, "t", stream(ingest, "t"), pause=0.02) for _ in range(8)]
time.sleep(6)
is_cut = not CONTROL
query = start_node("query", Proxy(store, lambda *_: time.sleep(delay)).url)
must(query.url, "GET", "/v1/trees/t")
delay, times = DELAY, []
while len(times) < CALLS and max(times, default=0) < PATIENCE:
    acknowledged, began = sum(writer.saved() for writer in writers), time.time()
    status, body, _ = call(query.url, "GET", "/v1/trees/t", timeout=PATIENCE + 65)
    times.append(time.time() - began)
    print(f"status {status} after {times[-1]:.1f} s", body[:160] if status != 200 else "", flush=True)
    assert times[-1] >= PATIENCE or status == 200 and int(json.loads(body)["nodes"]) >= acknowledged, body
assert all(writer.saved(began) for writer in writers), "the writers have failed"
verdict(max(times) >= PATIENCE, f"a description had no answer after {max(times):.0f} s")
