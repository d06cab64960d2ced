"""Marks with links fill a project's 4 MiB through last night's tree, which is then dropped. The refusal says "remove some links".
But removing a link or a whole mark through today's tree is refused as `too_large` too, and so is every new mark and rule.

Promise: T8 (a project has 4 MiB of marks, which outlive drops), and docs/api.md#bugs (an empty link removes it).
Cause: crates/engine/src/format/project.rs, `StoredMark::hides`, replaces only a mark that was made through the same tree. So a
removal through another tree adds an entry and frees nothing, and crates/engine/src/project.rs, `change`, refuses it. For the same
reason a job that marks the same bugs in each night's tree fills the project, and a mark with the status `none` keeps its room for good.
Expected: once 20 marks are removed, a new mark and a rule are taken. --control keeps the first tree, and removes them through it.
"""

# Open: full project cannot be emptied

from rig_door import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("ingest0")
for tree in ("raft-monday", "raft-tuesday"):
    must(url, "PUT", f"/v1/trees/{tree}?partitions=1")


def mark(tree, number, status="known", link_bytes=0):
    link = "https://tickets.example/".ljust(link_bytes, "x") if link_bytes else ""
    return final(url, "PUT", f"/v1/trees/{tree}/bugs/{number:016x}/mark?status={status}&link={link}")[:2]


marks = 0
for link_bytes in (2048, 200, 0):
    while (reply := mark("raft-monday", marks + 1, link_bytes=link_bytes))[0] == 200 and marks < 2500:
        marks += 1
print(marks, "marks, then", reply)
assert reply[0] in (200, 413)
if not CONTROL:
    must(url, "DELETE", "/v1/trees/raft-monday")
removals = {mark("raft-monday" if CONTROL else "raft-tuesday", number, "none")[0] for number in range(1, 21)}
new = mark("raft-tuesday", 10**6)[0]
rules = {"rules": [{"mask": "in the session of the user [a-z]+ on the host [a-z]+ of the rack [a-z]+"}]}
rule = final(url, "PUT", "/v1/trees/raft-tuesday/project/rules", rules)[0]
verdict(
    (removals, new, rule) != ({200}, 200, 200),
    f"after {marks} marks, removing 20 got {removals}, a new mark {new}, and a rule {rule}",
)
