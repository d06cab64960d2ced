"""Nodes that wait for a parent are held in memory, and may take only 256 MiB and half of the spool. So a worker below another
machine's unsaved parent is blocked, although the spool has room for its lines.

Right: the worker's 24 MiB fit a spool of 32 MiB. --control sends the parent first.
"""

# Open: A worker below a parent that has not come is blocked before the spool is full.

from rig_agent import *

c = Cluster(*LEAN, *INSTANT)
agent = Agent(c.url("query0"), "--spool-size", "32MiB")
lines = [line("late")] * CONTROL + [line(f"n{n}", "late", "x" * 4096) for n in range(6000)]
spooled = ThreadPoolExecutor().submit(agent.worker().confirm, lines, "spooled")
assert wait_for(lambda: spooled.done() or "a worker is blocked" in agent.said(), 120)
is_blocked = not spooled.done()
agent.worker().confirm([line("late")], "spooled")
spooled.result()
verdict(is_blocked, "the worker is blocked at half of the spool")
