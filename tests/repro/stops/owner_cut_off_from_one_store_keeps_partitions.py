"""F3: a node that is half cut off loses its partitions within 5 s. One that has lost one of several stores keeps them for good.

A cluster has two stores, and one of its three ingest nodes loses its way to the second. It can then commit nothing, since its
witness and some objects of every partition are there. But it stays in the roster, so a third of the streams save nothing, beside
two sound ingest nodes.

Cause: the test of a node's way to the store (crates/engine/cluster, `until_some_key_works`) passes as soon as
any one of its random keys works, and half of them lie in the store that it still reaches.

Expected: the partition moves, and the batch is saved. --control cuts it off from both stores, which is noticed.
"""

from rig_store import *

folder = tempfile.mkdtemp(prefix="data-", dir=os.environ.get("WORK"))
atexit.register(shutil.rmtree, folder, True)


def store(name):
    command = [BIN, "store", "--dir", f"{folder}/{name}", "--listen", "127.0.0.1:0", "--profile", "instant"]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    atexit.register(process.kill)
    return process.stdout.readline().split()[-1]


def members():
    return [member["url"] for member in must(query, "GET", "/v1/status")["members"]]


stores, is_cut = [store("first"), store("second")], False
ways = [Proxy(url, lambda *_: (502, b"no route to the store") if is_cut else None).url for url in stores]
query, *_ = [Node(role, "s3://rootline", ",".join(stores)).url for role in ("query", "ingest", "ingest")]
victim = Node(
    "ingest", "s3://rootline", ",".join(ways if "--control" in sys.argv else [stores[0], ways[1]])
).url
assert wait_for(lambda: len(members()) == 4, 30)
must(query, "PUT", "/v1/trees/t")
for _ in range(100):
    status, body, headers = call(query, "POST", "/v1/trees/t/streams")
    if status == 200 and headers["Rootline-Route"] == victim:
        break
else:
    raise RuntimeError("the node owns no partition")
batch = [node(int(json.loads(body)["first_id"]), None)]
is_cut, saved = True, threading.Event()
threading.Thread(target=lambda: (append(query, "t", batch), saved.set()), daemon=True).start()
verdict(
    not saved.wait(30),
    f"the batch was not saved in 30 s, and the node {'still serves' if victim in members() else 'is suspended'}",
)
