"""A cluster has two stores, and one comes back as a copy from 2.3 s earlier, while no request is on its way. It held the file of a merge that
was published since, but not the manifest.

Promise: acknowledged nodes survive, with their whole paths.

Expected: every append that was sent after the loss and acknowledged can be read, with no repair.
--control takes both stores back."""

from rig_store import *


def start_store(folder, listen="127.0.0.1:0"):
    command = [BIN, "store", "--listen", listen, "--profile", "instant", "--dir", folder]
    store = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    atexit.register(store.kill)
    return store, store.stdout.readline().split()[-1]


def has(url, part):
    return any(f"/0{part}" in key for key in objects(url, "trees/"))


def loses_appends():
    """None if the objects lie in other stores than it needs."""
    folder = tempfile.mkdtemp(prefix="data-", dir=os.environ.get("WORK"))
    atexit.register(shutil.rmtree, folder, True)
    stores, urls = map(list, zip(*(start_store(f"{folder}/{index}") for index in range(2))))
    endpoints = ",".join(urls)
    compact = Node("compact", "s3://rootline", endpoints)
    ingest = Node("ingest", "s3://rootline", endpoints)
    must(ingest.url, "PUT", "/v1/trees/t?partitions=1")
    id = stream(ingest.url, "t")
    time.sleep(0.1)
    for index, store in enumerate(stores):
        store.send_signal(signal.SIGSTOP)
        assert wait_for(lambda pid=store.pid: is_stopped(pid), 10, pause=0.002)
        shutil.copytree(f"{folder}/{index}", f"{folder}/old{index}")
        store.send_signal(signal.SIGCONT)
    copied = time.time()
    append(ingest.url, "t", [node(id, None, ("log", "root"))])

    assert wait_for(lambda: any(has(url, "/data/") for url in urls), 10, pause=0.05), "the log was not merged"
    time.sleep(0.2)

    # Where each object lands is a matter of its key's hash. A roster that goes back would show the loss.
    lost = next(index for index, url in enumerate(urls) if not objects(url, "members/roster"))
    is_placed = has(urls[lost], "/data/") and not has(urls[lost], "/manifest")
    later, failed = [], []
    if is_placed:
        for index in range(2) if "--control" in sys.argv else [lost]:
            stores[index].kill()
            stores[index].wait()
            stores[index], _ = start_store(f"{folder}/old{index}", urls[index][7:])
            call(urls[index], "GET", "/healthz")  # It ends the old connection.
        print(f"the copy is {time.time() - copied:.1f} s old")
        end = time.time() + 10
        while time.time() < end:
            id += 1
            batch = {"nodes": [node(id, id - 1)]}
            if call(ingest.url, "POST", "/v1/trees/t/nodes", batch, timeout=3)[0] != 200:
                break
            later.append(id)
            time.sleep(0.2)
        print(
            f"{len(later)} appends were sent after the loss and acknowledged; the owner's exit code is {ingest.process.poll()}"
        )
    ingest.process.kill()
    compact.process.kill()
    if later:
        query = Node("query", "s3://rootline", endpoints)
        failed = [id for id in later if final(query.url, "GET", f"/v1/trees/t/nodes/{id}/path")[0] != 200]
        query.process.kill()
    for store in stores:
        store.kill()
    return bool(failed) if is_placed else None


# The witness may happen to be raised in between.
outcomes = []
with ThreadPoolExecutor(4) as pool:
    while len(outcomes) < 2 and not any(outcomes):
        tries = [pool.submit(loses_appends) for _ in range(4)]
        outcomes += [one.result() for one in tries if one.result() is not None]
verdict(
    any(outcomes),
    "appends that were sent after one store had gone back are acknowledged, and cannot be read",
)
