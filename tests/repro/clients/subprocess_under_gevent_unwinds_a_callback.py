"""Under gevent, a program calls `subprocess.run` while a callback waits. The child leaves its copy of the callback's `with`
and `finally` blocks before it starts the command. So it hands the node over a second time, and deletes the parent's
temporary folder. The parent's callback then fails, and its node is never appended.

Promises P2, P6 and P11: a client survives a fork, and a callback runs once, also under gevent.
Cause: `_forget_parent` in python/src/rootline/greenlets.py throws `GreenletExit` into each inherited callback. gevent's
`subprocess` uses `os.fork`, so this also happens in a child that would never have run the callback.
Right: a child runs none of its parent's callback: one hand-over, two nodes and the status 0. The control is not patched.
"""

from rig_clients import *

PROGRAM = """
    import sys
    if sys.argv[2] == "False":
        from gevent import monkey
        monkey.patch_all()
    import os, pathlib, subprocess, tempfile, threading
    import rootline

    has_begun, has_run = threading.Event(), threading.Event()

    def judge(saved):
        try:
            with tempfile.TemporaryDirectory() as folder:
                (report := pathlib.Path(folder, "report")).write_text("sound")
                has_begun.set()
                has_run.wait()
                writer.append(saved.result(), [("verdict", report.read_text())])
        finally:
            os.write(1, b"handed over\\n")
            has_ended.set()

    has_ended = threading.Event()
    with rootline.Client(sys.argv[1]).create_tree("runs").writer(linger=1) as writer:
        writer.durable(writer.append(None)).add_done_callback(judge)
        has_begun.wait()
        subprocess.run(["true"], check=True)
        has_run.set()
        has_ended.wait()
"""
c, url = small_cluster()
ended = python(c, PROGRAM, url, CONTROL, timeout=60)
print(ended)
times, saved = ended.out.count("handed over"), count_of(url, "runs")
verdict(
    (times, saved, ended.status) != (1, 2, 0),
    f"one node was handed over {times} times, {saved} of 2 nodes are saved, and the status is {ended.status}",
)
