"""A policy closes a tree and drops it. The compact node logs `requested` for each, and never whether it was done. By the documents
that means only that the change may have taken effect, so the audit log cannot tell whether the policy removed the tree.

Promise: S9 (every drop, close and pruning leaves two audit lines, and the second says whether it was done).
Cause: crates/engine/src/retention/policy.rs, `carry_out`, writes only the first line.
Expected: a second line for the close and for the drop. --control closes and drops the tree by calls.
"""

# Open: policys drop has no second audit line

from rig_door import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url = c.url("query0")
must(url, "PUT", "/v1/trees/t?partitions=1")
append(url, "t", [node(stream(url, "t"), None, ("log", "boot"))])
if CONTROL:
    must(url, "POST", "/v1/trees/t/close")
    must(url, "DELETE", "/v1/trees/t")
else:
    must(url, "PUT", "/v1/trees/t/policy", {"after_s": 1, "drop": True})
assert wait_for(lambda: call(url, "GET", "/v1/trees/t")[0] == 404, 90)


def audit_lines():
    logs = "".join(log_of(c, name) for name in ("query0", "ingest0", "compact0"))
    return [line for line in logs.splitlines() if "audit" in line]


def unanswered():
    outcomes = [line for line in audit_lines() if "requested" not in line]
    return [
        action for action in ("close", "drop") if not any(f'action="{action}"' in line for line in outcomes)
    ]


wait_for(lambda: not unanswered(), 15)
print(*audit_lines(), sep="\n")
verdict(unanswered(), f"the tree is gone, and no audit line gives the outcome of {unanswered()}")
