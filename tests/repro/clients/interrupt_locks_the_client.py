"""A program catches KeyboardInterrupt, or a timeout that a signal raises, around its calls and goes on, as a notebook does.

After some hundreds of such interrupts the client hangs for good, past any `retry_for`, and with it every thread that shares it.

Promise: P1, P2 (python.md: a call ends after `retry_for`).
Cause: python/src/rootline/connections.py, `new_pool`, uses urllib3's pool, a `queue.LifoQueue`. An exception that arrives in its
`with self.not_empty` just after the lock is taken leaves that held, and `Transport` keeps the pool for the life of the process.
Expected: each call returns or raises.
--control: the handler does not raise.
"""

from rig import *

SCRIPT = """
import faulthandler, random, signal, sys, time, rootline
tree, is_armed, interrupts = rootline.Client(sys.argv[1], retry_for=3).create_tree("t"), False, 0
def interrupt(*_):
    global is_armed
    if is_armed and sys.argv[2] != "True":
        is_armed = False
        raise KeyboardInterrupt
signal.signal(signal.SIGALRM, interrupt)
end = time.time() + 40
while time.time() < end:
    faulthandler.dump_traceback_later(20, exit=True)
    try:
        signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-5, 1e-3))
        is_armed = True
        tree.find_key("k")
        is_armed = False
    except (KeyboardInterrupt, Exception):
        is_armed, interrupts = False, interrupts + 1
        print(interrupts, flush=True)
    signal.setitimer(signal.ITIMER_REAL, 0)
"""
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
done = subprocess.run(
    [sys.executable, "-c", SCRIPT, c.url("query0"), str("--control" in sys.argv)],
    capture_output=True,
    text=True,
)
print(done.stderr.partition("Timeout")[2][:700])
verdict(
    "Timeout (" in done.stderr,
    f"a call hung for 20 s on a healthy cluster, after {done.stdout.split()[-1:]} interrupts",
)
