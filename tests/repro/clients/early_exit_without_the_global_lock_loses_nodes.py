"""A program does `from os import _exit` before `import rootline`, appends, and calls it. Its Python is free-threaded.

It ends with 0 and says nothing, and the node is lost. The client of 0.5.0 saved it.

Promise: P8 as of 0.5.0 (python.md: the wrappers are "also in modules' names, closures and default arguments").
Cause: python/src/rootline/exits.py, `_save_before`, only sets the name in `os` where `redirect` declines; `_wrap_everywhere` is gone.
Expected: the node is saved, or the status is 1.
--control: the client is imported first.
"""

# By hand: it needs a free-threaded Python with pyarrow and urllib3 in FREE_THREADED_PYTHON.

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
tree = rootline.Client(c.url("query0")).create_tree("t")
program = f"""
{"import rootline" * ("--control" in sys.argv)}
from os import _exit
import rootline
w = rootline.Client({c.url("query0")!r}).tree("t").writer(linger=60)
w.append(None)
_exit(0)
"""
env = {"PYTHONPATH": os.path.dirname(os.path.dirname(rootline.__file__))}
status = subprocess.call([os.environ["FREE_THREADED_PYTHON"], "-c", program], env=env)
verdict(status == 0 and tree.describe().nodes == 0, "status 0, and the node is lost")
