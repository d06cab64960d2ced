"""An operator writes `TOKEN name=team-a,trees=team-a-*` in the admin file, with a comma where a space belongs.
The node starts without a word, and the token may read and drop every tree.

Promises: S4 (a limited token gets 403 for other trees) and S6 (a malformed file is refused).
Cause: crates/server/src/tokens/files.rs, `parse_line`, takes the whole word for the name, finds no `trees=`, and gives
`Trees::All`. It looks for a misplaced `trees=` only in the secret.
Expected: the line is refused, or the token is limited. --control has the space.
"""

# Open: comma in a token line lifts its limit

from rig_door import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
guarded = Guarded(c, admin=f"operator\nteam-token name=team-a{' ' if CONTROL else ','}trees=team-a-*\n")
statuses = []
if guarded.url:
    guarded.tree_of_crashes("payroll", "disk full")
    calls = [("GET", "/v1/trees/payroll/events"), ("DELETE", "/v1/trees/payroll")]
    statuses = [final(guarded.url, *one, headers=bearer("team-token"))[0] for one in calls]
    print("reading and dropping another team's tree:", statuses)
else:
    assert not CONTROL and guarded.process.wait(30) and "line 2" in open(guarded.log).read()
verdict(200 in statuses, f"a token written with trees=team-a-* read and dropped the tree payroll: {statuses}")
