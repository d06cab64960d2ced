"""A cluster has two stores. One of them restarts on an empty folder, as when its volume is not mounted, while the nodes run on.
Later it gets its own folder back.

Promises: R11 (a node whose store went back says so and exits, acknowledges no later append, and misleads for at most 7 s),
D8 (a node with an emptied store exits and says which), H5 (`unknown_tree` and `unknown_node` are true absences).
Cause: a node has one witness (store/witness.rs `Witness::new`), which lies in only one of the stores, and the `stripe` markers are
read only at its start (server.rs `start`; store/checkup.rs does not read them). A node whose witness is in another store stays ready
for good, takes all that it misses for absent, and acknowledges appends into the empty store.
Expected: from 10 s on the nodes have exited or give retryable errors. No final "unknown", and no acknowledgement that is then lost.
--control has one store, so the witness is in it.
"""

from rig_store import *

folder = tempfile.mkdtemp(prefix="data-", dir=os.environ.get("WORK"))
atexit.register(shutil.rmtree, folder, True)


def store(name, port=0):
    process = subprocess.Popen(
        [BIN, "store", "--dir", f"{folder}/{name}", "--listen", f"127.0.0.1:{port}", "--profile", "instant"],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    atexit.register(process.kill)
    return process, process.stdout.readline().split()[-1]


def restart(index, name):
    stores[index][0].kill()
    stores[index][0].wait()
    stores[index] = store(name, stores[index][1].split(":")[-1])


def end(*nodes):
    for one in nodes:
        one.process.terminate()
        one.process.wait()


def start(role):
    """One start in two puts the witness into the store that stays. A node with one in each store is taken as it comes."""
    for _ in range(12):
        before = objects(stores[victim][1], "witnesses/")
        started = Node(role, "s3://rootline", endpoints)
        if len(stores) == 1 or objects(stores[victim][1], "witnesses/").keys() == before.keys():
            break
        started.process.kill()
    return started if started.process.poll() is None else Node(role, "s3://rootline", endpoints)


stores = [store(index) for index in range(1 if "--control" in sys.argv else 2)]
endpoints = ",".join(url for _, url in stores)
first, saved = Node("ingest", "s3://rootline", endpoints), {}
for tree in (f"t{n}" for n in range(12)):
    must(first.url, "PUT", f"/v1/trees/{tree}")
    saved[tree] = stream(first.url, tree)
    append(first.url, tree, [node(saved[tree], None, ("log", "saved"))])
end(first)
victim = min(range(len(stores)), key=lambda index: len(objects(stores[index][1], "members/")))
ingest, query = start("ingest"), start("query")
time.sleep(8)

restart(victim, "empty")
for _ in range(12):
    call(query.url, "GET", "/v1/trees/other"), call(ingest.url, "GET", "/v1/trees/other")
    time.sleep(1)
denied = [
    tree
    for tree, id in saved.items()
    if call(query.url, "GET", f"/v1/trees/{tree}/nodes/{id}/path")[0] == 404
]
later = {}
for tree in saved:
    try:
        must(ingest.url, "PUT", f"/v1/trees/{tree}", patience=0)
        id = int(must(ingest.url, "POST", f"/v1/trees/{tree}/streams", patience=0)["first_id"])
        append(ingest.url, tree, [node(id, None, ("log", "later"))], patience=0)
        later[tree] = id
    except RuntimeError:
        pass
print(
    "/healthz:",
    [call(one.url, "GET", "/healthz")[0] for one in (ingest, query)],
    "acknowledged since:",
    len(later),
)

ingest.process.kill(), query.process.kill()
restart(victim, victim)
query = Node("query", "s3://rootline", endpoints)
lost = [
    tree
    for tree, id in later.items()
    if call(query.url, "GET", f"/v1/trees/{tree}/nodes/{id}/path")[0] != 200
]
verdict(
    denied or lost,
    f"{len(denied)} of {len(saved)} saved nodes were called unknown, and {len(lost)} of {len(later)} later appends are lost",
)
