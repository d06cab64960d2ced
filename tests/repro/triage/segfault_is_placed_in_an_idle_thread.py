"""A Python program with a second thread dies of a signal, with `faulthandler` on, as under pytest. The signature names the
idle thread's function. So two bugs are one, and one bug has a group for each place where that thread was.

Promises T3 and T4: a signature keeps the message and the place.
Cause: `python::place` in crates/protocol/src/signature/runtime takes the first frame. Python lists the newest thread
first, and calls the one that died "Current thread".
Right: that thread's function. In the control there is no second thread.
"""

from rig_programs import in_python
from rig_triage import CONTROL, judge

SOURCE = """
    import ctypes, faulthandler, resource, sys, threading, time

    def heartbeat(): started.set(); time.sleep(60)
    def flush(): started.set(); time.sleep(60)
    def decode(): ctypes.string_at(0)
    def compress(): ctypes.string_at(0)

    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    faulthandler.enable()
    started = threading.Event()
    if sys.argv[2]:
        threading.Thread(target=globals()[sys.argv[2]], daemon=True).start()
        started.wait()
    globals()[sys.argv[1]]()
"""
run, idle = in_python(SOURCE), ["", ""] if CONTROL else ["heartbeat", "flush"]
judge([("a segmentation fault", lambda bug, n: run(bug, idle[n - 1]), "decode", "compress")])
