"""Writers of one process hand nodes to one another with `wait_for_parents`, and the parent's writer has a long `linger`. Closing them as the
guide does raises `ParentPending`. Leaving them to the exit holds it up for `retry_for` a writer, gives the status 1, and often loses nodes.
The cluster is healthy.

Promise: P4, P7 and P8 (`Tree.writer`: "A batch is sent when it is full, when it is `linger` seconds old, or when someone waits for it").
Cause: python/src/rootline/outbox.py, `Outbox._wait`, hurries only its own writer, and not the one that holds the parent. exits.py, `_save`,
waits for each writer in turn, in no order, before it has hurried the others.
Expected: both programs save all nodes at once, with status 0.
--control: the default `linger`.
"""

# Open: hand over waits for a lingering parent

from rig_clients import *

c, url = small_cluster()
program = """
    import sys, rootline

    tree = rootline.Client(sys.argv[1], retry_for=6).create_tree(sys.argv[2])
    options = {} if "--control" in sys.argv else {"linger": 120}
    if sys.argv[2] == "close":
        with tree.writer(**options) as w, tree.writer(wait_for_parents=True) as other:
            other.append(w.append(None))
    else:
        writers, node = [tree.writer(wait_for_parents=True, **options) for _ in range(7)], None
        for w in writers:
            node = w.append(node)
"""
wrong = []
for ending, nodes in {"close": 2, "exit": 7}.items():
    ended = python(c, program, url, ending, *sys.argv[1:], timeout=80)
    saved = count_of(url, ending)
    print(ending, ended.status, saved, ended.err[-200:])
    if (ended.status, saved) != (0, nodes):
        wrong.append(
            f"{ending}: status {ended.status} after {ended.seconds:.0f} s, with {saved} of {nodes} nodes saved"
        )
verdict(wrong, "; ".join(wrong))
