"""H2 (a repeated parameter or malformed input gets 400), X11: a union's body is misread, and the answer is a wrong 200.

A list or an object where `contains` or `regex` takes one text is searched for as its JSON spelling, so the answer is
silently empty. A repeated field keeps only its last value, so the first `ids` are left out. An append's body and a
query string refuse the same mistakes.

Cause: protocol/src/query_string/queries.rs, `PathsQuery::parse`, reads the body into a map, and turns a value of any
type into the text of a query string.

Expected: 400, or an answer that has all that was asked for. --control sends well-formed bodies.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "256MiB")
url = c.url("query0")
must(url, "PUT", "/v1/trees/t")
a = stream(url, "t")
append(url, "t", [node(a, None, ("log", "disk full")), node(a + 1, None, ("crash", "panic"))])
both = f'"ids": ["{a}", "{a + 1}"], "nodes": "matching"'
bodies = (
    [f'{both}, "regex": "disk|panic"', f'{both}, "kinds": ["log", "crash"]']
    if "--control" in sys.argv
    else [
        f'{both}, "contains": ["disk", "panic"]',
        f'{both}, "regex": ["disk", "panic"]',
        f'{both}, "kinds": "log", "kinds": "crash"',
        f'"ids": ["{a}"], "ids": ["{a + 1}"]',
    ]
)
wrong = 0
for body in bodies:
    status, data, _ = call(url, "POST", "/v1/trees/t/paths", f"{{{body}}}".encode())
    found = len(json.loads(data).get("nodes", []))
    wrong += status == 200 and found != 2
    print(f"{{{body}}}: {status}, {found} of 2 nodes")
verdict(wrong, f"{wrong} of {len(bodies)} malformed bodies got 200 with nodes missing")
