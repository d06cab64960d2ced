"""A cluster has two stores, and one of them goes back to an older copy alone. In some trees it held a parent's slot and the record of that
log's end, while the other store has the child.

Promise X1: no node is counted without its ancestors.
Cause: each log is whole by itself, and nothing tied the child's to the parent's.
Expected: every tree gives a count that lacks no parent, or `corrupt`.
--control takes both stores back."""

from rig_store import *

folder = tempfile.mkdtemp(prefix="data-", dir=os.environ.get("WORK"))
atexit.register(shutil.rmtree, folder, True)
# Keys are spread by their hash, so for each store one tree in 16 has its objects placed like that.
TREES, pool = [f"t{n}" for n in range(120)], ThreadPoolExecutor(8)


def start(role, *names):
    """A node on stores in these folders, and all their processes."""
    command = [BIN, "store", "--listen", "127.0.0.1:0", "--profile", "instant", "--dir"]
    stores = [
        subprocess.Popen(
            [*command, f"{folder}/{name}"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        )
        for name in names
    ]
    for store in stores:
        atexit.register(store.kill)
    one = Node(role, "s3://rootline", ",".join(store.stdout.readline().split()[-1] for store in stores))
    return one.url, [one.process, *stores]


def copy(processes, name):
    for process in processes:
        process.send_signal(signal.SIGSTOP)
        assert wait_for(lambda: is_stopped(process.pid), 10, pause=0.002)
    for index in range(2):
        shutil.copytree(f"{folder}/{index}", f"{folder}/{name}{index}")
    for process in processes:
        process.send_signal(signal.SIGCONT)


def begin(tree):
    """Returns a stream in each of two partitions."""
    must(url, "PUT", f"/v1/trees/{tree}?partitions=2")
    streams = {}
    while len(streams) < 2:
        first = stream(url, tree)
        streams[first >> 54] = first
    return list(streams.values())


def fork(tree, streams):
    parent, child = streams
    append(url, tree, [node(parent, None, ("log", "parent"))])
    append(url, tree, [node(child, parent, ("crash", "child"))])


def has_orphan(tree, streams):
    status, counts, _ = call(url, "GET", f"/v1/trees/{tree}/counts?kinds=crash")
    assert status == 200 or b'"corrupt"' in counts and "--control" not in sys.argv, counts
    is_counted = status == 200 and json.loads(counts)["total"] > 0
    return is_counted and call(url, "GET", f"/v1/trees/{tree}/nodes/{streams[0]}/path")[0] == 404


url, processes = start("ingest", "0", "1")
streams = list(pool.map(begin, TREES))
copy(processes, "old")
list(pool.map(fork, TREES, streams))
copy(processes, "new")

orphans = 0
for names in [("old0", "old1")] if "--control" in sys.argv else [("old0", "new1"), ("new0", "old1")]:
    for process in processes:
        process.kill()
    url, processes = start("query", *names)
    orphans += sum(pool.map(has_orphan, TREES, streams))
verdict(orphans, f"{orphans} trees count a crash whose parent is unknown")
