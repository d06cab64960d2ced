"""Twelve writers in four partitions fork from one another. A slot of partition 0 is lost after the others have merged descendants of its node.
`recover` runs beside the writers, exits with 1, and the tree stays `corrupt` for good.

Promise, docs/operating/recovery.md: the command makes the tree serve again, gives up only what lacks an ancestor or an earlier node of its stream,
and counts that.
Cause: crates/engine/admin/src/repair/recover gave up only unmerged pieces.
Right: the tree verifies, and has exactly the nodes that depend on nothing lost.
--control loses nothing."""

import random

from rig_log import reroute
from rig_recovery import *

WRITERS, BATCH = 12, 40
c = small_cluster(ingest=2)
store, url = c.url("store0"), c.url("query0")
is_held, has_ended = threading.Event(), threading.Event()


def hold_merges(method, path, _):
    if is_held.is_set() and method == "PUT" and "/0/data/" in path:
        return s3_error(500, "InternalError", "not now")


proxy = Proxy(store, hold_merges)
for name in nodes_of(c):
    reroute(c, name, proxy.url)
restart(c, nodes_of(c))
root = plant(url, "t")
must(url, "PUT", "/v1/trees/t?partitions=4")
parents, acknowledged, tips, orphans = {root: None}, {root}, [root] * 3, []
turns = [threading.Lock() for _ in range(WRITERS)]


def save(first, parent, count):
    ids = range(first, first + count)
    parents.update(zip(ids, [parent, *ids]))
    append(url, "t", [node(id, parents[id], ("log", str(id)), key=f"k{id}") for id in ids], patience=20)
    acknowledged.update(ids)
    return ids[-1]


def write(number):
    next_id, tip = None, root
    while not has_ended.wait(0.05):
        try:
            with turns[number]:
                # Writers fork within their third, and only the first third meets the loss.
                tip = tips[number % 3] if random.random() < 0.2 else tip
                tip = orphans.pop() if orphans and number % 3 == 0 else tip
                tip = save(next_id or stream(url, "t"), tip, BATCH)
            next_id, tips[number % 3] = tip + 1, tip
        except RuntimeError:
            next_id, tip = None, root


def supervise():
    while not has_ended.wait(0.5):
        for name in nodes_of(c):
            if not c.alive(name):
                c.start(name)


def runs_of_others():
    return {key for key in objects(store, "trees/") if re.search(r"/[1-3]/data/", key)}


threads = [threading.Thread(target=write, args=(n,), daemon=True) for n in range(WRITERS)]
threads.append(threading.Thread(target=supervise, daemon=True))
for thread in threads:
    thread.start()
assert wait_for(runs_of_others, 120)
is_held.set()
for turn in turns:
    turn.acquire()
before = set(stored_slots(store))
lost = save(root + 1, root, 1)
slots = set(stored_slots(store)) - before
orphans += [save(stream_where(url, "t", lambda other: other != bank(root)), lost, 1)] * 2
for turn in turns:
    turn.release()
for _ in range(4):
    time.sleep(3)
    earlier = runs_of_others()
    assert wait_for(lambda: runs_of_others() - earlier, 120)

if not IS_CONTROL:
    lose(store, *slots)
began = time.time()
code, said = show("recover", *at(store))
print(f"it took {time.time() - began:.0f} s")
is_held.clear()
time.sleep(5)
has_ended.set()
for thread in threads:
    thread.join()
restart(c, nodes_of(c))
if code or show("verify", "t", *at(store))[0]:
    verdict(True, f"recover exits with {code}, and the tree is damaged")

gone = set() if IS_CONTROL else {lost}
for id, parent in parents.items():
    if parent in gone or id - 1 in gone:
        gone.add(id)
do("export", "t", "-o", c.dir + "/t.jsonl", "--url", url)
with open(c.dir + "/t.jsonl") as lines:
    kept = {int(json.loads(line)["id"]) for line in lines}
counted = sum(map(int, re.findall(r"of which (\d+) nodes", said)))
shown = sum(
    int(one["readable_nodes"]) for one in must(url, "GET", "/v1/trees/t/status").get("recoveries", [])
)
least, most = len(gone & acknowledged - {lost}), len(gone - {lost})
print(
    f"{len(kept)} nodes stay; {least} to {most} depend on the loss, {counted} are counted and {shown} shown"
)
verdict(
    acknowledged - gone - kept or kept & gone or not least <= counted == shown <= most,
    f"{len(acknowledged - gone - kept)} sound nodes are gone, {len(kept & gone)} orphans stay, or the count is wrong",
)
