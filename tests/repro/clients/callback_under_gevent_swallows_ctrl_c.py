"""Under gevent, Ctrl-C, or a SIGTERM whose handler calls `sys.exit`, comes while a callback computes. The callback is cut
off, so its node is lost, and the program does not stop.

Promises P6 and P11: the client works under gevent.
Cause: the callback's greenlet is on the main thread, so the handler raises inside it. `Durable.add_done_callback` in
python/src/rootline/durable.py takes `KeyboardInterrupt` and `SystemExit` for the callback's own failure. gevent itself
passes both on to the main greenlet.
Right: the main greenlet gets the exception. The control is not patched.
"""

from rig_clients import *

PROGRAM = """
    import sys
    if sys.argv[2] == "False":
        from gevent import monkey
        monkey.patch_all()
    import os, signal, time
    import rootline

    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))

    def judge(future):
        os.kill(os.getpid(), getattr(signal, sys.argv[3]))
        writer.append(future.result(), [("verdict", "sound")])

    writer = rootline.Client(sys.argv[1]).create_tree(sys.argv[3].lower()).writer(linger=1)
    writer.durable(writer.append(None)).add_done_callback(judge)
    writer.wait_durable()
    time.sleep(5)
    print("went on")
"""
c, url = small_cluster()
ignored = []
for name in ("SIGINT", "SIGTERM"):
    ended = python(c, PROGRAM, url, CONTROL, name, timeout=60)
    print(name, ended.status, ended.out.strip(), f"{count_of(url, name.lower())} of 2 nodes")
    ignored += [name] * ("went on" in ended.out)
verdict(ignored, f"the program goes on after {' and after '.join(ignored)}")
