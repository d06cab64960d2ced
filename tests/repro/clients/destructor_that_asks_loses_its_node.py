"""A destructor that runs while Python shuts down appends under a parent's key, or opens a writer of its own.

Python prints an ignored `ImportError`, the node is not saved, and the status is 0. So it was in 0.5.0.

Promise: python.md ("A destructor that runs while Python shuts down sends its nodes itself").
Cause: python/src/rootline/outbox.py, `_wait`, puts the libraries back only for sending a batch. A look-up of a key and the opening
of a stream go without, and urllib3 imports inside `getresponse`.
Expected: the node is saved, or the status is 1.
--control: the parent is given by its id, to a writer that is open.
"""

import rootline
from rig import *

PROGRAM = """
import rootline
tree = rootline.Client({url!r}).tree({name!r})
with tree.writer() as first:
    root = first.append(None, key="root")
class Run:
    def __init__(self):
        self.w = tree.writer()
    def __del__(self):
        with {writer} as w:
            w.append({parent}, [("pass", "")])
run = Run()
"""
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, bad = c.url("query0"), []
cases = {"key": ("self.w", "'root'"), "writer": ("tree.writer()", "root")}
for name, (writer, parent) in ({"id": ("self.w", "root")} if "--control" in sys.argv else cases).items():
    tree = rootline.Client(url).create_tree(name)
    text = PROGRAM.format(url=url, name=name, writer=writer, parent=parent)
    status = subprocess.call([sys.executable, "-c", text], stderr=subprocess.DEVNULL, timeout=50)
    bad += [name] * (status == 0 and tree.describe().nodes != 2)
verdict(bad, f"status 0, and the last node is not saved: {bad}")
