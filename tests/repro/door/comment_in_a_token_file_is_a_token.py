"""An operator parts the entries of the admin file with a lone `#`, and revokes a token by putting `#` before it. The node takes the
file without a word. Now anyone who sends `Authorization: Bearer #` is an unlimited admin, and the revoked token works with a `#` in front.

Promises: S2 (every call needs a token) and S6 (a malformed file is refused).
Cause: crates/server/src/tokens/files.rs, `parse_line`, takes any printable word for a secret. It refuses `# tokens`, but only
because of the second word.
Expected: such lines are passed over, or the file is refused. --control leaves them out.
"""

# Open: comment in a token file is a token

from rig_door import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
guarded = Guarded(c, admin="operator name=operations\n" + ("" if CONTROL else "#\n#old-token name=intern\n"))
statuses = {}
if guarded.url:
    for token in ("#", "#old-token"):
        guarded.tree_of_crashes("payroll", "disk full")
        statuses[token] = final(guarded.url, "DELETE", "/v1/trees/payroll", headers=bearer(token))[0]
    print(statuses)
else:
    assert not CONTROL and guarded.process.wait(30) and "line 2" in open(guarded.log).read()
verdict(200 in statuses.values(), f"a tree was dropped with each of these for a token: {statuses}")
