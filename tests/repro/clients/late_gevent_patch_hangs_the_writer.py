"""A program calls `gevent.monkey.patch_all()` after `import rootline`, and then writes. It hangs, and saves nothing.

Promise: python.md (`close` returns once all nodes are saved).
Cause: python/src/rootline/bell.py kept the unpatched `SimpleQueue`, whose wait blocks every greenlet.
Expected: the node is saved, and the program ends.
--control: the patches come first.
"""

# By hand: it needs gevent, which the project does not depend on.

import contextlib

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
tree = rootline.Client(c.url("query0")).create_tree("t")
program = f"""
{"import rootline" * ("--control" not in sys.argv)}
import gevent.monkey
gevent.monkey.patch_all()
import rootline
with rootline.Client({c.url("query0")!r}).tree("t").writer() as w:
    w.append(None)
"""
with contextlib.suppress(subprocess.TimeoutExpired):
    subprocess.run([sys.executable, "-Wignore", "-c", program], timeout=30, check=True)
    verdict(tree.describe().nodes != 1, "the node is not saved")
verdict(True, "the program hangs")
