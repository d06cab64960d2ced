"""After a pruning, a count of a kind that was kept whole gets 400 `bad_request`.

Promises E6 and X2: counts and outcomes stay exact for the kinds in --keep. Here no run with a `restart` has crashed,
so `prune --keep crash` removes every restart. The crashes that no restart precedes are all still there, with their
paths. But their count, their search and their outcomes are refused as if `restart` were a typo.

Cause: `Survey::unknown_kinds` in crates/engine/src/query/across/survey.rs refuses a kind in `not_preceded_by` that the
pruned copy lacks. A pruning keeps no record of the kinds that the tree had.

Right result: the same answers as before. With --control the tree is only closed.
"""

# Open: count of a kept kind is refused after pruning

from rig_retention import *

c = small_cluster()
url = c.url("query0")
root, first = triaged_campaign(url, "t"), stream(url, "t")
append(url, "t", [node(first, root, ("restart", "alpha")), node(first + 1, first, ("pass", "ok"))])
FIELDS = {"counts": "total", "events": "nodes", f"nodes/{root}/outcomes": "forks"}
answer = lambda path: ask(url, "GET", f"/v1/trees/t/{path}?kinds=crash&not_preceded_by=restart")
before = {path: answer(path)[1][field] for path, field in FIELDS.items()}
assert before["counts"] == 60
print(do("close", "t", "--url", url) if CONTROL else prune(url, "t", "--keep", "crash"))
changed = [
    path.split("/")[-1] for path, field in FIELDS.items() if answer(path)[1].get(field) != before[path]
]
verdict(changed, f"{changed} of the kept kind have changed; the count was 60, and is now {answer('counts')}")
