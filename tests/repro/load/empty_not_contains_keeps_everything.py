"""An empty `not_contains` keeps every event, although no body lacks the empty string and `contains=` keeps them all too.

Promise Q2: `contains` and `not_contains` keep exactly the events that have these bytes, or lack them.

Cause: crates/protocol/src/query_string/queries.rs, `Parameter::bytes`, takes an empty value for an absent one. That is
right only for `contains`. `needle` in crates/cli/src/filter.rs does the same.

Right: the two filters divide the events between them, so this one keeps none. A 400 would do too.
The control gives a text.
"""

# Open: empty not contains keeps everything

from rig import *

TEXT = "1" if "--control" in sys.argv else ""
c = Cluster(*SMALL, *INSTANT)
url = c.url("query0")
must(url, "PUT", "/v1/trees/t")
first, bodies = stream(url, "t"), [f"line {n}" for n in range(4)]
append(
    url, "t", [node(first + n, first + n - 1 if n else None, ("log", body)) for n, body in enumerate(bodies)]
)

right, wrong = sum(TEXT not in body for body in bodies), []
for question in [f"nodes/{first + 3}/path", "events", "counts"]:
    status, body, _ = final(url, "GET", f"/v1/trees/t/{question}?not_contains={TEXT}")
    assert status == 200 or status == 400 and not TEXT, body
    reply = json.loads(body)
    kept = reply.get("total", sum(len(row["events"]) for row in reply.get("nodes", [])))
    if status == 200 and kept != right:
        wrong.append(f"{question.split('/')[-1]} keeps {kept} of {len(bodies)} events, not {right}")
code, said = run("path", "t", first + 3, "--url", url, "--not-contains", TEXT)
if code == 0 and (kept := sum(body in said for body in bodies)) != right:
    wrong.append(f"`rootline path` keeps {kept}")
verdict(wrong, "with an empty not_contains, " + "; ".join(wrong))
