"""Under gevent, a worker is forked while a callback waits. The child goes on with its parent's callback, so the node is
handed over twice. If the callback was reading a path, the child prints a traceback. A child that has a writer
of its own and ends meanwhile also reports a loss, and fails the program.

Promises P2, P6, P8 and P11: a client survives a fork, also under gevent, and the status is 1 only for a failure.
Cause: `Agenda._lend_to_greenlet` in python/src/rootline/durable.py runs callbacks in a greenlet, which the child inherits.
The process id is checked only between two calls, and `Outbox.callback_failed` does not check it at all.
Right: one hand-over, and the status 0. The control is not patched.
"""

from rig_clients import *

PROGRAM = """
    import sys
    if sys.argv[2] == "False":
        from gevent import monkey
        monkey.patch_all()
    import multiprocessing, os, threading, time
    import rootline

    tree, has_begun = rootline.Client(sys.argv[1]).create_tree("runs"), threading.Event()

    def hand_over(future):
        has_begun.set()
        if sys.argv[3] == "reads":
            tree.path(future.result())
        while not os.path.exists("forked"):
            time.sleep(0.01)
        os.write(1, b"handed over\\n")

    def work():
        open("forked", "w").close()
        time.sleep(2)

    writer = tree.writer(linger=1)
    writer.durable(writer.append(None)).add_done_callback(hand_over)
    has_begun.wait()
    worker = multiprocessing.get_context("fork").Process(target=work)
    worker.start()
    worker.join()
    writer.close()
"""
c, url = small_cluster()
waits, reads = (python(c, PROGRAM, url, CONTROL, how, timeout=60) for how in ("waits", "reads"))
print(waits, reads, sep="\n")
verdict(
    any(ended[:3] != (0, "handed over\n", "") for ended in (waits, reads)),
    f"one node was handed over {waits.out.count('handed')} times, and with a callback that reads, "
    f"the program printed {reads.err.count('Traceback')} tracebacks and ended with {reads.status}",
)
