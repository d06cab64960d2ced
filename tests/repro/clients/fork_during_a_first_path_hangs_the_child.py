"""A writer's callback reads the process's first path while the main thread starts a worker with `os.fork`. That worker then hangs for good in
its own first `path`. Forks at random moments near the first read hit this in about one program of 25. This script picks the moment by looking
at the callback's stack.

Promise: P2 (python.md: "A client and its trees can be shared between threads, inherited through a fork").
Cause: Arrow sets its readers and its casts up at first use, without Python's lock. A child that inherits such a setup half done waits for a
thread that it lacks. python/src/rootline/batch.py, `_warm_up`, does that at import for the writer's encoding only, and not for
`decoding._decode` and `PathQuery._flaw`.
Expected: every worker reads its path. Here an alarm ends one that has hung for 10 s.
--control: the process has read a path before.
"""

# Open: fork during a first path hangs the child

from rig_clients import *

c, url = small_cluster()
program = """
    import os, signal, sys, threading, rootline

    tree = rootline.Client(sys.argv[1], cache_bytes=0).create_tree("t")
    with tree.writer() as w:
        w.wait_durable(root := w.append(None, [("log", "boot")]))
        if "--control" in sys.argv:
            tree.path(root)
        read = []
        w.durable(w.append(root)).add_done_callback(lambda saved: read.append(tree.path(saved.result())))
        while not read and sys.argv[2] not in (each.f_code.co_name for each in sys._current_frames().values()):
            pass
        if not os.fork():
            signal.alarm(10)
            tree.path(root)
            os._exit(0)
        print(os.waitstatus_to_exitcode(os.wait()[1]))
"""
for number in range(1, 81):
    ended = python(c, program, url, ("cast", "_decode")[number % 2], *sys.argv[1:])
    assert ended.status == 0, ended
    if status := int(ended.out):
        break
verdict(
    status,
    f"the worker of program {number} {'hung' if status == -signal.SIGALRM else 'failed'} in its first path",
)
