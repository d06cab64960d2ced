"""A forked child runs `os._exit(work())`, and `work` imports the client and leaves a writer open. Its nodes are lost, with status 0 and no
message. 0.7.0 saved them.

Promise: P7 and P8. python.md and limits.md except only "a reference that you stored under another name", and this program stores none.
Cause: python/src/rootline/exits.py, `_wrap_endings`, replaces names. Python has looked `os._exit` up before it evaluates the argument, so the
call goes to the function that does not save.
Expected: 500 nodes, or a status other than 0.
--control: the child calls `work` in a statement of its own.
"""

# Open: exit around a late import loses nodes

from rig_clients import *

c, url = small_cluster()
program = """
    import os, sys

    def work():
        global w
        import rootline

        w = rootline.Client(sys.argv[1]).create_tree("t").writer()
        for _ in range(500):
            w.append(None, [("pass", "")])
        return 0

    if not os.fork():
        if "--control" in sys.argv:
            status = work()
            os._exit(status)
        os._exit(work())
    sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
"""
ended = python(c, program, url, *sys.argv[1:])
time.sleep(1)
saved = count_of(url, "t")
print(ended, saved)
assert ended.status is not None and "Traceback" not in ended.err
verdict(ended.status == 0 and saved < 500, f"{500 - saved} of 500 nodes are lost with status 0")
