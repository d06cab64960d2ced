"""A worker of `multiprocessing` under gevent computes without yielding, and gets SIGTERM while a commit takes over a second. Its node is saved,
but its callback never runs. After all of `retry_for` it says that the callback "has not returned", and the whole program fails.
With 0.8.0 such a worker hung, so this is what the fix for gevent has left.

Promise: P7 and P11 (python.md: at SIGTERM a worker "saves its nodes and runs its callbacks").
Cause: python/src/rootline/exits.py, `_at_sigterm`, does not call `greenlets.give_up`. Once the handler has returned, after `HANDLER_WAIT_S`,
the hub no longer counts as stalled, and `_lend_to_greenlet` waits for it. A watchdog thread's `os._exit` fails in the same way.
Expected: the node is handed over, and the program ends with status 0.
--control: no patches.
"""

from rig_clients import *

c, url = small_cluster()
program = """
    import sys
    if "--control" not in sys.argv:
        import gevent.monkey
        gevent.monkey.patch_all()
    import multiprocessing, rootline

    def work():
        w = rootline.Client(sys.argv[1], retry_for=8).create_tree("t").writer(linger=60)
        w.durable(w.append(None)).add_done_callback(lambda _: print("handed over", flush=True))
        is_busy.set()
        while True:
            pass

    context = multiprocessing.get_context("fork")
    is_busy, worker = context.Event(), context.Process(target=work)
    worker.start()
    is_busy.wait()
    worker.terminate()
    worker.join()
"""
ended = python(c, program, interim_proxy(url, lambda *_: b"", pause=1.5), *sys.argv[1:], timeout=60)
print(ended)
assert count_of(url, "t") == 1
verdict(
    (ended.status, ended.out) != (0, "handed over\n"),
    f"the callback printed {ended.out!r}, and the program ended with {ended.status}",
)
