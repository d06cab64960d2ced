"""After a restore, the agent finds the loss and fails a worker's wait, and the worker sends the lost lines again. The cluster is
unavailable just as the agent opens its new stream, and the agent is stopped with SIGTERM meanwhile. Its next start saves both the
lost nodes, which are still in the spool, and the lines that were sent again. Each key then names two nodes.

Promise (docs/reference/agent.md): the agent "saves each of them once", and skips a repeat within its window, through restarts.

Cause: `Sender::end_streams` (crates/agent/src/sender/streams.rs) tells the keeper of the loss at once, which frees the keys.
But `gone` and `saved` reach the disk only at the end of `open_stream`, and `note_progress` skips them at a stop. The next start
has the old `saved`, so it takes the lost nodes for ones that were never sent.

Right: each key names one node. --control lets the agent open its stream before it is stopped.
"""

from rig_agent import *

c = Cluster(*LEAN, *INSTANT)
url, lines, is_down = c.url("query0"), chain("run", 10), False
agent = Agent(
    gateway(url, lambda _, path, __: (503, b"no server") if is_down and path.endswith("/streams") else None)
)
worker = agent.worker()
worker.confirm(lines[:4], "saved")
back_up(c)
worker.confirm(lines[4:], "spooled")
assert wait_for(lambda: found(url, lines) == [1] * 10, 30)
time.sleep(1)
drop_and_restore(c)

is_down = True
agent.worker().confirm([line("other")], "spooled")
wait_for(lambda: "has gone back" in agent.said(), 20)
print("the worker is told:", worker.send([], "spooled"))
worker.send(lines[4:], "spooled")
if CONTROL:
    is_down = False
    time.sleep(3)
agent.stop()
is_down = False
agent.start()
assert wait_for(lambda: agent.worker().send(lines, "saved")["ok"], 30)
said = f"the keys of the 10 lines name {found(url, lines)} nodes"
print(said)
verdict(found(url, lines) != [1] * 10, said)
