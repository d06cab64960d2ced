"""A program learns of a final refusal from `result()` or `await` inside the writer's `with` block, handles it,
and saves its node with a new writer, as the documents say. It still ends with status 1 and "was not closed".

Promise: P7, P8 (python.md: leaving the `with` block calls `close`; the status is 1 only for a writer that is not
closed, and only if it was not abandoned).
Cause: writer.py, `Writer.__exit__` skips `close` when the error is the writer's failure, and `Durable.result` and
`__await__` raise that failure without setting `Outbox._is_told`. 0.4.0's `__exit__` stopped the writer.
Expected: status 0 and no message, as with `wait_durable`.
--control: the program learns of the refusal from `wait_durable`.
"""

from rig import *

PROGRAM = """
import asyncio, sys, rootline
tree, how = rootline.Client(sys.argv[1]).create_tree("t"), sys.argv[2]
with tree.writer() as w:
    root = w.append(None)

async def saved(future):
    return await future

try:
    with tree.writer() as w:
        node = w.append(root + 5000)
        if how == "result":
            w.durable(node).result()
        elif how == "await":
            asyncio.run(saved(w.durable(node)))
        else:
            w.wait_durable(node)
except rootline.UnknownParent:
    w.abandon()
    with tree.writer() as w:
        w.append(root)
    print("handled")
"""

c, bad = Cluster(*SMALL, *INSTANT, "--memory", "1GiB"), []
for how in ["wait_durable"] if "--control" in sys.argv else ["result", "await"]:
    done = subprocess.run(
        [sys.executable, "-c", PROGRAM, c.url("ingest0"), how], capture_output=True, text=True, timeout=90
    )
    print(how, "- status", done.returncode, done.stderr.strip())
    assert done.stdout == "handled\n"
    bad += [how] if done.returncode else []
verdict(bad, "a refusal that was raised and handled still fails the process, after " + " and ".join(bad))
