"""Five trees each lose a slot whose node has children in four partitions, and the nodes have `--auto-recover`. Each ingest node
exits about every 20 s, for minutes, and each tree is `corrupt` until its last partition is cut. `rootline recover` needs 30 s.

Promise, docs/operating/recovery.md: such nodes recover several trees at a time, and those that have exited are restarted afterwards.
Cause: `give_up` in crates/engine/admin/src/repair/recover/mod.rs cuts one partition after another, in a node that stops as soon as it sees
a cut. That ends the recoveries of all its trees, and the next start begins them anew.
Right: the trees serve before a node has exited three times.
--control runs `rootline recover` instead."""

# By hand: it takes minutes, and depends on the load

import random

from rig_recovery import *

c = small_cluster(ingest=2)
store, url, slots, kept = c.url("store0"), c.url("query0"), [], {}
c.stop("compact0", signal.SIGTERM)
for tree in "abcde":
    root = plant(url, tree, partitions=4)
    streams = [stream(url, tree) for _ in range(12)]
    for first in streams:
        append(url, tree, [node(first, root, ("log", tree))])
    before = set(stored_slots(store))
    append(url, tree, [node(root + 1, root, ("log", "lost"))])
    slots += set(stored_slots(store)) - before
    kept[tree], orphans = [*streams, root], [root + 1]
    for step in range(1, 5):
        for number, first in enumerate(streams):
            path = kept[tree] if number < 6 else orphans
            append(url, tree, [node(first + step, path[-1], ("log", tree))])
            path.append(first + step)
for name in [] if IS_CONTROL else nodes_of(c):
    c.procs[name]["command"].append("--auto-recover")
lose_while_stopped(c, *slots)
c.faults(profile="s3")
began, exits, waiting = time.time(), [], set(kept)


def write(tree):
    while True:
        time.sleep(0.2)
        status, body, _ = call(url, "POST", f"/v1/trees/{tree}/streams", timeout=5)
        if status == 200:
            nodes = [node(json.loads(body)["first_id"], random.choice(kept[tree]))]
            call(url, "POST", f"/v1/trees/{tree}/nodes", {"nodes": nodes}, timeout=5)
            if call(url, "GET", f"/v1/trees/{tree}/counts", timeout=5)[0] == 200:
                waiting.discard(tree)


for tree in kept:
    threading.Thread(target=write, args=(tree,), daemon=True).start()
if IS_CONTROL:
    do("recover", *at(store))
while waiting and exits.count("ingest0") < 3 and time.time() < began + 120:
    for name in ("ingest0", "ingest1", "query0"):
        if not c.alive(name):
            exits.append(name)
            c.start(name, wait=False)
    time.sleep(0.3)
verdict(waiting, f"after {time.time() - began:.0f} s and {len(exits)} exits, {sorted(waiting)} do not serve")
