"""A pruned tree says that it has never seen the kinds that were removed, and suggests a typo.

Promises X3 and E6: `unknown_kinds` lists the kinds that the tree has never seen. After `prune --keep crash`, a search
for `pass`, of which 200 were acknowledged, gives 200 with no node and lists `pass` as unknown. The command prints
't has no event of the kind "pass"; did you mean "crash"'.

Cause: `unknown_in` in crates/engine/src/query/kinds.rs goes by the tallies of the pruned copy. A pruning keeps no
record of the kinds that the tree had.

Right result: `pass` is not listed as unknown, or the call gives `removed`. With --control the tree is only closed.
"""

# Open: pruned tree denies its removed kinds

from rig_retention import *

c = small_cluster()
url = c.url("query0")
triaged_campaign(url, "t")
print(do("close", "t", "--url", url) if CONTROL else prune(url, "t", "--keep", "crash"))
denials = []
for path in ("events?kinds=pass", "kinds?kinds=pass", "counts?kinds=crash&preceded_by=pass"):
    reply = ask(url, "GET", f"/v1/trees/t/{path}")
    if not is_removed(reply) and "pass" in reply[1]["unknown_kinds"]:
        denials.append(path)
verdict(
    denials, f"the tree had 200 events of the kind pass, and these say that it has never seen one: {denials}"
)
