"""A request that arrives late undoes a newer change of a project's rules, so crashes are grouped by the old ones.

Promises F1 and T5. A gateway delays the first write of `rules --mask A`, and answers 504. The command repeats it and
succeeds. `rules --keep B` succeeds next, and tells two bugs apart. Then the first request reaches the node.

Cause: `set_rules` in crates/engine/src/project.rs replaces the rules by whatever comes last. The request does not say
which rules it is to replace.

Right result: both rules stay, and the tree has two bugs. With --control the request arrives before the second change.
"""

# Open: late request undoes newer rules

from rig_retention import *

c = small_cluster()
url = c.url("query0")
must(url, "PUT", "/v1/trees/t")
first = stream(url, "t")
append(url, "t", [node(first + n, None, ("crash", f"request failed: HTTP {404 + 99 * n}")) for n in range(2)])
bugs = lambda: must(url, "GET", "/v1/trees/t/bugs")["total_bugs"]
gateway = Delay(url)
gateway.delay_first("PUT", "/rules")
do("rules", "t", "--mask", r"user \w+", "--url", gateway.url)
if CONTROL:
    gateway.deliver()
do("rules", "t", "--keep", r"HTTP \d+", "--url", gateway.url)
assert bugs() == 2
if not CONTROL:
    print("the node answers the late request with", gateway.deliver())
rules = must(url, "GET", "/v1/trees/t/project")["rules"]
verdict(
    len(rules) != 2 or bugs() != 2,
    f"of two confirmed rules only {rules} is left, and 2 bugs show as {bugs()}",
)
