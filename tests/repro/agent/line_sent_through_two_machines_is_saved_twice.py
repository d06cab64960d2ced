"""An agent knows a repeat only from its own window. So a line that is sent again through another machine is saved again.

Right: its key names one node. --control sends it through the same agent.
"""

# Limit: The tree does not keep keys unique, so no agent can know what another is saving.

from rig_agent import *

c = Cluster(*LEAN, *INSTANT)
url, lines = c.url("query0"), [line("boot")]
for spool in ["/first", "/first" if CONTROL else "/second"]:
    assert pipe(url, c.dir + spool, lines).returncode == 0
verdict(found(url, lines) != [1], "the key names two nodes")
