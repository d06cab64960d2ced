"""Each of 1,500 workers sends one node of 400 KB below a parent that has not come. Each is blocked only once the agent has taken
its node, and waiting nodes are held in memory. So the agent passes its limit of 256 MiB by a line for each worker.

Promise (docs/reference/agent.md, "Limits"): those limits "bound the agent's memory".

Cause: `Keeper::hold_if_burdensome` (crates/agent/src/keeper/holds.rs) blocks a connection after its chunk is parked, and
`ParkedNode` has the whole payload, although the spool has it too.

Right: the agent stays under 500 MiB. --control sends the parent first.
"""

# Open: Each worker that is blocked below a late parent adds its last line to the agent's memory.
# By hand: It takes 900 MiB of memory and 600 MB of disk.

import resource

from rig_agent import *

WORKERS = 1500
resource.setrlimit(resource.RLIMIT_NOFILE, (8192, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
c = Cluster(*LEAN, *INSTANT)
agent = Agent(c.url("query0"))
agent.worker().confirm([line("late" if CONTROL else "other")], "saved")
workers = [agent.worker() for _ in range(WORKERS)]
for number, worker in enumerate(workers):
    worker.write([line(f"n{number}", "late", "x" * 400_000)])
agent.worker().confirm([], "spooled")
peak = int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{agent.process.pid}/status").read())[1]) >> 10
verdict(peak > 500, f"the agent took {peak} MiB")
