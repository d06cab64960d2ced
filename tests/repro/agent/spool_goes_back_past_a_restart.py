"""A spool is copied while its agent is stopped. The agent then saves more lines, spools one that waits, and the copy is put
back. The copy knows only a stream that has ended where it says, so nothing shows it the later one.

Right: the agent does not exit with 0 in silence. --control leaves the spool as it is.
"""

# Open: A spool that goes back to before the agent's last start loses its unsaved lines in silence.

from rig_agent import *

c = Cluster(*LEAN, *INSTANT)
url, lines = c.url("query0"), chain("run", 3)
agent = Agent(url)
agent.worker().confirm(lines[:1], "saved")
agent.stop()
shutil.copytree(agent.spool, agent.dir + "/copy")
agent.start()
agent.worker().confirm(lines[1:2], "saved")
agent.worker().confirm([line("waits", "run-2")], "spooled")
agent.stop(signal.SIGKILL)
ended = pipe(url, agent.spool if CONTROL else agent.dir + "/copy", lines[2:])
is_lost = found(url, [line("waits")]) == [0]
verdict(is_lost and ended.returncode == 0, "a spooled line is lost, and the agent exits with 0")
