"""F4: "A shared overload or a slow store suspends nobody". Stores that stall some requests of all nodes alike do. 0.5.1 does not.

Two stores each hold one request in five for 5 s, whoever sends it. Copies of requests hide that from the writers, until a sound
owner is suspended. The appends to its partitions then wait for a takeover on those same stores.

Cause: a trial sends one upload to each store, and no copy (crates/engine/cluster/src/store/liveness.rs, `uploads_by`). So one stalled request fails
it, and an owner that is unlucky twice, around a peer that is not, takes itself for outdone (cluster/membership/trial.rs, `is_outdone`).

Expected: all go on serving. --control has no stalls.
"""

# By hand: the stalls are random, so a run may miss it.

from rig_store import *

folder = tempfile.mkdtemp(prefix="data-", dir=os.environ.get("WORK"))
atexit.register(shutil.rmtree, folder, True)


def store(name):
    command = [BIN, "store", "--dir", f"{folder}/{name}", "--listen", "127.0.0.1:0", "--profile", "s3"]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    atexit.register(process.kill)
    return process.stdout.readline().split()[-1]


def members():
    return {member["url"] for member in must(query, "GET", "/v1/status")["members"]}


def write(first):
    for id in range(first, first + 10_000):
        append(query, "t", [node(id, None)])
        time.sleep(0.1)


stores = [store(name) for name in range(2)]
nodes = [Node(role, "s3://rootline", ",".join(stores)) for role in ["query", "compact"] + 8 * ["ingest"]]
query = nodes[0].url
assert wait_for(lambda: len(members()) == len(nodes), 30)
must(query, "PUT", "/v1/trees/t?partitions=16")
for _ in range(32):
    threading.Thread(target=write, args=[stream(query, "t")], daemon=True).start()
for url in [] if "--control" in sys.argv else stores:
    call(url, "PUT", "/_faults", {"stall_rate": 0.2})


def has_suspended_an_outdone_owner():
    serving = members()
    return any(one.url not in serving and "far slower than its peers" in one.said() for one in nodes)


verdict(
    wait_for(has_suspended_an_outdone_owner, 45, 0.2), "a sound owner failed two trials, and was suspended"
)
