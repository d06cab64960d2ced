"""A fuzzer reads one path after it has opened its writer, and reads the path to each crash in a callback. Its engine ends the process with C's
`exit(0)` while such a callback is still due. The process dies of SIGSEGV, and what the callback was to append is lost.

Promise: P7 and P6 (python.md: at C's `exit`, a writer "saves its nodes and runs its callbacks").
Cause: python/src/rootline/c_exit.py, `hook`, is set once, by the first writer. C runs its hooks last to first, so whatever Arrow first sets up
after that, such as the table of casts that `PathQuery._flaw` uses, is destroyed before the callbacks run. `_warm_up` in batch.py covers only
the encoding of a batch.
Expected: status 0, and all 502 nodes.
--control: the program ends with `sys.exit`.
"""

# Open: c exit crashes in a callback

from rig_clients import *

c, url = small_cluster()
program = """
    import ctypes, sys, rootline

    tree = rootline.Client(sys.argv[1]).create_tree("t")
    w = tree.writer(linger=1)
    node = w.append(None, [("log", "boot")])
    w.wait_durable()
    tree.path(node)

    def judge(saved):
        w.append(saved.result(), [("verdict", f"{tree.path(saved.result()).num_rows} steps")])

    for _ in range(500):
        node = w.append(node, [("input", "x")])
    w.durable(node).add_done_callback(judge)
    (sys.exit if "--control" in sys.argv else ctypes.CDLL(None).exit)(0)
"""
ended = python(c, program, url, *sys.argv[1:])
saved = count_of(url, "t")
print(ended, saved)
verdict(
    (ended.status, saved) != (0, 502), f"the status is {ended.status}, and {saved} of 502 nodes are saved"
)
