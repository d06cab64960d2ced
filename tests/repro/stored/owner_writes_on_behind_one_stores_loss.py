"""A cluster has two stores, and one comes back as a copy from a second earlier, while no request is on its way. It held a slot of a log whose last two slots
lie in the other store. The owner notices nothing, and acknowledges appends for as long as they come. Nobody can read them: the tree is `corrupt`, and
`verify --repair` cannot mend it.

Promises: B1; R11, a node "acknowledges no append that came after the restore"; docs/operating/stores.md, a running node "exits if any of them is emptied or goes back".

Cause: lsm/slots.rs, `confirm_slots_before`, looks for the last two slots, and lsm/continuity.rs, `confirm_view`, for three. They stand for all earlier slots only
in their own store. The witness misses a loss of under 4 s, and nothing looks for the last slot in each store.

Expected: every append that was sent after the loss and acknowledged can be read.
--control takes both stores back."""

from rig_store import *


def start_store(folder, listen="127.0.0.1:0"):
    command = [BIN, "store", "--listen", listen, "--profile", "instant", "--dir", folder]
    store = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    atexit.register(store.kill)
    return store, store.stdout.readline().split()[-1]


def loses_appends():
    folder = tempfile.mkdtemp(prefix="data-", dir=os.environ.get("WORK"))
    atexit.register(shutil.rmtree, folder, True)
    stores, urls = map(list, zip(*(start_store(f"{folder}/{index}") for index in range(2))))
    ingest = Node("ingest", "s3://rootline", ",".join(urls))
    must(ingest.url, "PUT", "/v1/trees/t?partitions=1")
    id = stream(ingest.url, "t")
    time.sleep(0.2)
    for index, store in enumerate(stores):
        store.send_signal(signal.SIGSTOP)
        assert wait_for(lambda pid=store.pid: is_stopped(pid), 10, pause=0.002)
        shutil.copytree(f"{folder}/{index}", f"{folder}/old{index}")
        store.send_signal(signal.SIGCONT)

    # Where each copy lands is a matter of its key's hash. A roster that goes back would show the loss.
    lost = next(index for index, url in enumerate(urls) if not objects(url, "members/roster"))
    for _ in range(12):
        append(ingest.url, "t", [node(id, None)])
        id += 1
    time.sleep(0.1)
    for index in range(2) if "--control" in sys.argv else [lost]:
        stores[index].kill()
        stores[index].wait()
        stores[index], _ = start_store(f"{folder}/old{index}", urls[index][7:])
        call(urls[index], "GET", "/healthz")  # It ends the old connection.

    later, end = [], time.time() + 8
    compact = Node("compact", "s3://rootline", ",".join(urls), wait=False)
    while time.time() < end:
        if call(ingest.url, "POST", "/v1/trees/t/nodes", {"nodes": [node(id, None)]}, timeout=3)[0] != 200:
            break
        later.append(id)
        id += 1
        time.sleep(0.2)
    print(
        f"{len(later)} appends were sent after the loss and acknowledged; the owner's exit code is {ingest.process.poll()}"
    )
    ingest.process.kill()
    compact.process.kill()
    query = Node("query", "s3://rootline", ",".join(urls))
    replies = [call(query.url, "GET", f"/v1/trees/t/nodes/{id}/path") for id in later]
    failed = [reply[:2] for reply in replies if reply[0] in (404, 500)]
    print(f"{len(failed)} cannot be read: {failed[:1]}")
    if failed:
        print(recover(",".join(urls)))
    for process in [query.process, *stores]:
        process.kill()
    return bool(failed)


# The witness may happen to be raised in between.
verdict(
    any(loses_appends() for _ in range(1 if "--control" in sys.argv else 5)),
    "appends that were sent after one store had gone back are acknowledged, and cannot be read",
)
