"""The store fails over to a copy that is a second old, and one of two owners loses its way to it. In the next moment trees grow,
which moves some of its partitions. The other owner gives the lost streams' ids out again. The first writer's next node is
then acknowledged below the second writer's root.

Promises, docs/internals/promises.md: "A tree never gives an id out twice", and "No later append is acknowledged on a lost parent".
Cause: `digest` in crates/engine/cluster/src/cluster/membership/mod.rs seeds an owner's first id with the members and the moves. Growth
changes a partition's owner, and neither of those.
Right: the lost stream's next node is refused. In the control no tree grows.
"""

# By hand: it must be quicker than the nodes notice the failover

from rig_gateway import *

c = Cluster("--ingest", "2", "--query", "1", "--compact", "1", *INSTANT, "--memory", "512MiB")
gateway, is_cut, pool = Gateway(c), threading.Event(), ThreadPoolExecutor(100)
first, second, query = map(c.url, ("ingest0", "ingest1", "query0"))
have_seats = lambda: len(must(query, "GET", "/v1/status")["members"]) == 4
assert wait_for(have_seats, 40)


def opened(tree, url=query):
    status, body, headers = call(url, "POST", f"/v1/trees/{tree}/streams", timeout=2)
    return (int(json.loads(body)["first_id"]), headers["Rootline-Route"]) if status == 200 else (None, None)


def is_saved(tree, id, parent, text):
    batch = {"nodes": [node(id, parent, ("log", text))]}
    return call(second, "POST", f"/v1/trees/{tree}/nodes", batch, timeout=3)[0] == 200


# A node places streams in turn, and only the first owner may write what is lost.
by_turn = [], []
for tree in (f"t{n}" for n in range(20)):
    must(query, "PUT", f"/v1/trees/{tree}?partitions=2")
    opened(tree, second), opened(tree, second)
    by_turn[[opened(tree)[1] for _ in range(2)].index(first)].append(tree)

way, owner = Proxy(gateway.store, lambda *_: time.sleep(60) if is_cut.is_set() else None), c.procs["ingest0"]
c.stop("ingest0", signal.SIGTERM)
owner["command"] = [word.replace(gateway.url, way.url) for word in owner["command"]]
owner["env"] = {key: value.replace(gateway.url, way.url) for key, value in owner["env"].items()}
c.start("ingest0")
assert wait_for(have_seats, 40)
time.sleep(8)

gateway.holds = lambda method, _: method == "PUT"  # The others' writes land after the failover.
time.sleep(0.2)
gateway.replicate()
lost = {tree: opened(tree)[0] for pair in zip(*by_turn) for tree in pair}
list(pool.map(lambda tree: append(first, tree, [node(lost[tree], None, ("log", "first writer"))]), lost))
is_cut.set()
gateway.store = gateway.replica
gateway.released.set()


def second_writer(tree):
    if (id := opened(tree, second)[0]) == lost[tree] and is_saved(tree, id, None, "second writer"):
        return tree, is_saved(tree, id + 1, id, "first writer's child")
    return None


def grow_and_write(tree):
    if "--control" not in sys.argv:
        call(second, "PUT", f"/v1/trees/{tree}?partitions=4")
    return [pool.submit(second_writer, tree) for _ in range(4)]


twice = dict(filter(None, (it.result() for tries in pool.map(grow_and_write, lost) for it in tries)))
verdict(
    twice,
    f"{len(twice)} of {len(lost)} trees gave a lost id out again, and {sum(twice.values())} took a child of the lost node",
)
