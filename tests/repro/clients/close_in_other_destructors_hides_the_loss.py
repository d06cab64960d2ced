"""In an outage a writer is closed where Python ignores the error: by a file object that is collected, by `__del__ = close`, or by
an asynchronous generator whose loop was left early. The node is lost and the status is 0. The file object prints nothing at all.

Promise P8, docs/reference/python.md: unsaved nodes fail the program unless it abandons the writer or seals its stream.
Cause: a raised error excused them, unless the stack had a frame named `__del__`, or `GeneratorExit`. The first two
have no such frame, and `asyncio.run` ends the third with `CancelledError`.
Right: the status is 1. In the control nothing calls `close`.
"""

from rig_clients import *

START = """
import asyncio, io, os, signal, sys, rootline

w = rootline.Client(sys.argv[1], retry_for=2).create_tree("runs").writer()
os.kill(int(sys.argv[2]), signal.SIGKILL)
w.append(None, [("crash", "two leaders")])
close = (lambda: None) if sys.argv[3] == "True" else w.close
"""
ENDS = {
    "file": """
class Log(io.TextIOBase):
    def close(self):
        close()
Log()
""",
    "alias": """
class Recorder:
    def close(self):
        close()
    __del__ = close
Recorder()
""",
    "asynchronous generator": """
async def steps():
    try:
        yield
    finally:
        close()
async def main():
    async for _ in steps():
        break
asyncio.run(main())
""",
}

c, url = small_cluster()
hidden = []
for name, end in ENDS.items():
    ended = python(c, START + end, url, c.procs["ingest0"]["pid"], CONTROL)
    c.start("ingest0")
    assert wait_for(lambda: stream(url, "runs"), 30)
    hidden += [name] * (ended.status == 0 and not count_of(url, "runs"))
verdict(hidden, f"the node is lost, and the status is 0: {hidden}")
