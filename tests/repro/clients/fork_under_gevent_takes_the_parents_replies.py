"""A program under gevent starts a worker while a batch is on its way. The worker reads the acknowledgement from the inherited socket, so the
parent's writer freezes until its request times out, and takes a healthy node for failed.

Promise: P2 and P11 (python.md: a client can be "inherited through a fork"; simulators.md: it works under gevent).
Cause: python/src/rootline/host.py makes the senders greenlets, which survive a fork. `Transport._connections` keeps only new requests off the
parent's sockets, and not one that already waits in `Pool.exchange`.
Expected: a node that was sent a second ago is durable at once.
--control: no patches.
"""

# Open: fork under gevent takes the parents replies
# By hand: it times a wait.

from rig_clients import *

c, url = small_cluster()
program = """
    import sys
    if "--control" not in sys.argv:
        import gevent.monkey
        gevent.monkey.patch_all()
    import multiprocessing, time, rootline

    with rootline.Client(sys.argv[1]).create_tree("t").writer(linger=0) as w:
        w.wait_durable(w.append(None))
        for _ in range(3):
            w.append(None)
            time.sleep(0.1)
            worker = multiprocessing.get_context("fork").Process(target=time.sleep, args=(1,))
            worker.start()
            began = time.time()
            while time.time() < began + 1:  # The simulation computes.
                pass
            w.wait_durable()
            print(round(time.time() - began - 1, 1))
            worker.join()
"""
ended = python(c, program, interim_proxy(url, lambda *_: b"", pause=0.3), *sys.argv[1:], timeout=90)
assert (ended.status, count_of(url, "t")) == (0, 4), ended
waits = [float(line) for line in ended.out.split()]
verdict(min(waits) > 1.5, f"after each fork, the parent waited for a node that was long saved: {waits} s")
