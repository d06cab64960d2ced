"""A fuzzer with a timer: its signal handler uses the writer that the main loop is appending to.

Two handlers, each in a run of its own: one only calls `w.wait_durable()` (a checkpoint), one appends a "timeout" node.
No call raises and `close` returns. Yet nodes are missing, or `append` gave an id that names another node, so that
children hang from the wrong parent.

Promise: B1, B3, P3, P4 (`append` gives the node's id; leaving `with` waits for every node).
Cause: python/src/rootline/outbox.py, `Outbox.add`. It reads `batch` and `node`, and only then calls `batch.add`. Python runs
a handler between the two, and the RLock lets the handler in. A wait there frees the lock, so a sender takes `batch`, and the
node is then added to a batch that has gone. An append there takes the id `node`.
Expected: each id that `append` returned names that node with that parent. A call that raises is fine.
--control: the handler only sets a flag, and the main loop makes the same calls.
"""

import random

import rootline
from rig import *

CONTROL = "--control" in sys.argv
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
client, bad = rootline.Client(c.url("query0")), []
for mode in ("checkpoint", "append"):
    tree, given, due, ticks = client.create_tree(mode), [], [], 0
    with tree.writer() as w:
        root = w.append(None, [("log", "boot")])
        corpus = [root]

        def on_timer():
            if mode == "checkpoint":
                w.wait_durable()
            else:
                given.append((w.append(root, [("timeout", f"tick {ticks}")]), root, f"tick {ticks}"))

        def handler(*_):
            global ticks
            ticks += 1
            try:
                due.append(1) if CONTROL else on_timer()
            except Exception:  # noqa: BLE001, S110
                pass
            if ticks < 200 and not CONTROL:
                signal.setitimer(signal.ITIMER_REAL, 0.005)

        signal.signal(signal.SIGALRM, handler)
        signal.setitimer(signal.ITIMER_REAL, 0.005)
        step = 0
        while ticks < 200:
            step += 1
            parent = random.choice(corpus)
            corpus.append(w.append(parent, [("log", f"step {step}")]))
            given.append((corpus[-1], parent, f"step {step}"))
            if due:
                due.pop(), on_timer(), signal.setitimer(signal.ITIMER_REAL, 0.005 * (ticks < 200))
    saved = {
        r["id"]: (r["parent"], r["events"][0]["body"].decode()) for r in tree.export().read_all().to_pylist()
    }
    bodies = {body for _, body in saved.values()}
    lost = [body for _, _, body in given if body not in bodies]
    wrong = [(body, saved.get(id)) for id, parent, body in given if saved.get(id) != (parent, body)]
    print(
        f"{mode}: {ticks} signals, {len(given)} appends, {len(lost)} never saved, {len(wrong)} ids that name another node",
        wrong[:2],
    )
    bad += [f"{mode}: {len(lost)} nodes lost, {len(wrong)} wrong ids"] if lost or wrong else []
verdict(bad, "a writer closed without an error after " + "; ".join(bad))
