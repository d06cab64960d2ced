"""A cluster has two stores. A write of a slot is slow, and its raced copy wins. The log goes on in the other store. The first then fails over to a replica
that lacks an earlier slot too, and the slow write lands there. The owner finds its last slot in each store, and acknowledges appends for as long as they
come. Nobody can read them: the tree is `corrupt`.

Promises: B1; R11, a node "acknowledges no later append"; docs/operating/stores.md, a running node "exits if any of them is emptied or goes back".

Cause: lsm/continuity.rs, `confirm_log_through`, lets the last slot in each store stand for all earlier ones there, even if it may land a second time.
ingest/footing.rs reaches back past such slots by their numbers, whatever their stores. The record of the log's end lies in the other store, and stays.

Expected: every append that was sent after the failover and acknowledged can be read.
--control lets the slow write land just before the failover."""

from rig_store import *


def start_store(folder):
    command = [BIN, "store", "--listen", "127.0.0.1:0", "--profile", "instant", "--dir", folder]
    store = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    atexit.register(store.kill)
    return store, store.stdout.readline().split()[-1]


def loses_appends():
    folder = tempfile.mkdtemp(prefix="data-", dir=os.environ.get("WORK"))
    atexit.register(shutil.rmtree, folder, True)
    stores, urls = map(list, zip(*(start_store(f"{folder}/{index}") for index in range(2))))
    slots, slow, lock, released = [], [], threading.Lock(), threading.Event()

    def gateway(index):
        def answer(method, path, headers):
            """Holds the first write of a slot that follows a lost one, with a slot of the other store between."""
            with lock:
                is_slow = False
                if is_slot_write(method, path) and (index, path) not in slots:
                    places = [place for place, _ in slots[copied:]]
                    is_slow = index == lost and lost in places and places[-1] != lost and not slow
                    slow.extend([path] * is_slow)
                    slots.append((index, path))
            if is_slow:
                released.wait()
            return call(urls[index], method, path, headers.body, dict(headers))

        return Proxy(None, answer).url

    copied, lost = 1 << 30, None
    ingest = Node("ingest", "s3://rootline", ",".join(map(gateway, range(2))))
    # Where each object lands is a matter of its key's hash. A roster that goes back would show the loss.
    lost = next(index for index, url in enumerate(urls) if not objects(url, "members/roster"))
    tree = "t"
    must(ingest.url, "PUT", f"/v1/trees/{tree}?partitions=1")
    id = stream(ingest.url, tree)
    stores[lost].send_signal(signal.SIGSTOP)
    assert wait_for(lambda: is_stopped(stores[lost].pid), 10, pause=0.002)
    shutil.copytree(f"{folder}/{lost}", f"{folder}/replica")
    stores[lost].send_signal(signal.SIGCONT)
    replica, replicas_url = start_store(f"{folder}/replica")
    copied = len(slots)

    while not slow:
        append(ingest.url, tree, [node(id, None)])
        id += 1
    append(ingest.url, tree, [node(id, None)])
    is_placed = slots[-1][0] != lost
    time.sleep(0.05)
    if "--control" not in sys.argv:
        urls[lost] = replicas_url
    released.set()
    time.sleep(0.1)
    urls[lost] = replicas_url

    later, end = [], time.time() + 8
    while is_placed and time.time() < end:
        id += 1
        batch = {"nodes": [node(id, None)]}
        if call(ingest.url, "POST", f"/v1/trees/{tree}/nodes", batch, timeout=3)[0] != 200:
            break
        later.append(id)
        time.sleep(0.2)
    print(
        f"{len(later)} appends were sent after the failover and acknowledged; the owner's exit code is {ingest.process.poll()}"
    )
    ingest.process.kill()
    failed = []
    if later:
        query = Node("query", "s3://rootline", ",".join(urls))
        replies = [call(query.url, "GET", f"/v1/trees/{tree}/nodes/{id}/path") for id in later]
        failed = [reply[:2] for reply in replies if reply[0] in (404, 500)]
        print(f"{len(failed)} cannot be read: {failed[:1]}")
        query.process.kill()
    for store in [*stores, replica]:
        store.kill()
    return bool(failed)


# The next slot may lie in the same store, or the witness be raised in between.
verdict(
    any(loses_appends() for _ in range(10)),
    "appends that were sent after one store's failover are acknowledged, and cannot be read",
)
