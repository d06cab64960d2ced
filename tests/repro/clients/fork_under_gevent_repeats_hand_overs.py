"""A program under gevent hands nodes over in callbacks, and starts a worker while some are unsaved. The worker goes on running its parent's
writer: it sends the nodes again, and runs the callbacks too. So each node is handed over twice.

Promise: P2, P6 and P11 (python.md: callbacks run one at a time on a thread of the writer, and each process needs its own writer).
Cause: python/src/rootline/host.py makes the writer's threads greenlets, which survive a fork as threads do not. `Senders._send_batches` and
`Agenda._run` never look at the process id.
Expected: each callback runs once, in the process that added it.
--control: no patches.
"""

# Open: fork under gevent repeats hand overs

from rig_clients import *

c, url = small_cluster()
program = """
    import sys
    if "--control" not in sys.argv:
        import gevent.monkey
        gevent.monkey.patch_all()
    import multiprocessing, os, time, rootline

    with rootline.Client(sys.argv[1]).create_tree("t").writer(linger=0.5) as w:
        for _ in range(10):
            w.durable(w.append(None)).add_done_callback(lambda saved: os.write(1, b"%d " % saved.result()))
        worker = multiprocessing.get_context("fork").Process(target=time.sleep, args=(3,))
        worker.start()
        worker.join()
"""
ended = python(c, program, url, *sys.argv[1:], timeout=60)
assert (ended.status, count_of(url, "t")) == (0, 10), ended
handed = ended.out.split()
verdict(len(handed) != 10 or len(set(handed)) != 10, f"10 nodes were handed over {len(handed)} times")
