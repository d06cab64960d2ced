"""A tree is exported, grows, and is followed with the `--since` that the export printed. Later nodes that have no event never come, so the
mirror lacks them, and has children whose parents it will never get. The guide's own hand-overs, `w.append("start")`, are such nodes.

Promise: X10 and X5 (api.md: "A search with this `since` goes on where the export ends", "That gives each later node once, and never in an
earlier search than its parent"), and I13 (cli.md: "the `--since` with which `search` finds what was committed later").
Cause: crates/engine/src/query/across/search.rs, `search`, keeps only nodes with a selected event, even if there is no filter. No other call
takes the token, so nothing gives the rest.
Expected: the export and the command that it prints together hold each node once.
--control: every node has an event.
"""

# Open: since of an export misses nodes without events

import shlex

from rig_clients import *

c, url = small_cluster()
must(url, "PUT", "/v1/trees/t")
a = stream(url, "t")


def grow(numbers):
    events = lambda n: [("log", f"step {n}")] if n % 2 or CONTROL else []
    append(url, "t", [node(a + n, a + n - 1 if n else None, *events(n), key=f"state-{n}") for n in numbers])


grow(range(10))
status, said = run("export", "t", "-o", f"{c.dir}/first.jsonl", "--url", url)
assert status == 0, said
grow(range(10, 20))
advice = shlex.split(re.search(r"`rootline ([^`]*--since[^`]*)`", said)[1])
status, said = run(*advice, "--output", f"{c.dir}/later.jsonl", "--url", url)
assert status == 0, said

rows = [json.loads(line) for name in ("first", "later") for line in open(f"{c.dir}/{name}.jsonl")]
ids = Counter(int(row["id"]) for row in rows)
orphans = sum(row["parent"] is not None and int(row["parent"]) not in ids for row in rows)
verdict(
    ids != Counter(range(a, a + 20)),
    f"the export and what follows it hold {len(rows)} of 20 nodes, and {orphans} of those lack their parent",
)
