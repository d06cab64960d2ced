"""A partition changes hands. The new owner's write of its fence is slow, and the raced copy wins. The store fails over to a replica that lacks the old
owner's last slot, while the slow write and the first commit are on their way. Both land in the replica. The new owner finds its last two slots there, and
acknowledges appends until the roster is next written. Nobody can read them: the tree is `corrupt`.

Promises: B1; R11, a node "acknowledges no later append"; docs/internals/promises.md, each commit reads "up to four more while those may land a second time".

Cause: catalog/fence.rs throws the fence's `Attempts` away, and `Log::after_fence` starts with an empty `Footing`, so the look never reaches back past a
fence that may land again. ingest/end.rs looks no further back than the slot after the fence either.

Expected: every append that was sent after the failover and acknowledged can be read.
--control lets the slow write land just before the failover."""

from rig_gateway import *


def loses_appends():
    c = Cluster("--ingest", "2", "--query", "1", "--compact", "1", *INSTANT, "--memory", "512MiB")
    gateway, witnesses = Gateway(c), {}
    c.stop("compact0", signal.SIGTERM)
    c.stop("query0", signal.SIGTERM)
    for name in c.names("ingest"):
        c.stop(name, signal.SIGTERM)
        before = set(objects(gateway.store, "witnesses/"))
        c.start(name)
        (witnesses[name],) = set(objects(gateway.store, "witnesses/")) - before
    time.sleep(2)
    must(c.url("ingest0"), "PUT", "/v1/trees/t?partitions=1")
    id = stream(c.url("ingest0"), "t")
    new, old = sorted(c.names("ingest"), key=lambda name: metric(c, name, "rootline_takeovers_total"))
    ingest, is_witnessed = c.url(new), threading.Event()

    # The replica lags by less than the witness shows.
    gateway.holds = lambda method, path: method == "PUT" and witnesses[new] in path and is_witnessed.set()
    while not is_witnessed.wait(0.1):
        append(ingest, "t", [node(id, None)])
        id += 1
    time.sleep(0.1)
    gateway.replicate()
    append(ingest, "t", [node(id, None)])
    slots, lock, is_next_on_its_way, slow_write = [], threading.Lock(), threading.Event(), threading.Event()

    def holds(method, path):
        """The first write of the fence, and every write of the next slot."""
        if not is_slot_write(method, path) or gateway.released.is_set():
            return False
        with lock:
            is_first = path not in slots
            slots.extend([path] * is_first)
        if place_of(path) != place_of(slots[0]):
            is_next_on_its_way.set()
        elif is_first:
            slow_write.wait()
        return place_of(path) != place_of(slots[0])

    gateway.holds = holds
    c.stop(old, signal.SIGTERM)
    opener = threading.Thread(target=call, args=(ingest, "POST", "/v1/trees/t/streams"))
    opener.start()
    assert is_next_on_its_way.wait(10), "the slow write was not raced"
    if "--control" not in sys.argv:
        gateway.store = gateway.replica
    slow_write.set()
    time.sleep(0.05)
    gateway.store = gateway.replica
    gateway.released.set()
    opener.join()

    later, end = [], time.time() + 3
    status, said, _ = call(ingest, "POST", "/v1/trees/t/streams", timeout=3)
    id = int(json.loads(said)["first_id"]) if status == 200 else None
    while id and time.time() < end:
        if call(ingest, "POST", "/v1/trees/t/nodes", {"nodes": [node(id, None)]}, timeout=3)[0] != 200:
            break
        later.append(id)
        id += 1
    print(f"{len(later)} appends were sent after the failover and acknowledged")
    c.stop(new)
    c.start("query0")
    replies = [call(c.url("query0"), "GET", f"/v1/trees/t/nodes/{id}/path") for id in later]
    failed = [reply[:2] for reply in replies if reply[0] in (404, 500)]
    print(f"{len(failed)} cannot be read: {failed[:1]}")
    c.close()
    return bool(failed)


# The roster may happen to be written at once.
verdict(
    any(loses_appends() for _ in range(1 if "--control" in sys.argv else 3)),
    "appends that were sent after a failover are acknowledged, and cannot be read",
)
