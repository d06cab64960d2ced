"""While the store is slow, an SQL query that usually takes a second gets the final error `too_large`, and is told to narrow itself.

A tree has 240 MB of events. The query node's link to the store drops to 1.5 MB/s, which is within the fault model. A count in SQL then gets
413 `too_large` with "retryable": false after 100 s, so no client tries it again or on another node. Once the link is mended, the same
text is answered at once. `GET /counts` gets the retryable 429 in the same state, which --counts shows.

Promise: the brief, "under overload or outage, the system refuses with a retryable error" (B7), and docs/reference/limits.md, "if other work
or the store held the query up, it gets the retryable 429 instead of `too_large`" (Q9).

Cause: `sql` in crates/engine/query/src/query/across/sql.rs makes `Code::TooLarge` of every timeout, by the wall clock. It ends before
`Queries::run`, which would ask whether the query was slow by itself.

Right result: the answer, or a retryable error. --control leaves the link as it is.
"""

# Open: slow store gives sql a final error
# By hand: it times something, or takes much of the machine
import base64
import random

from rig import *

c = Cluster(*SMALL, *INSTANT)
ingest, query, dice = c.url("ingest0"), c.url("query0"), random.Random(1)
must(ingest, "PUT", "/v1/trees/t")
at = stream(ingest, "t")
for _ in range(60):
    events = lambda: [{"kind": "log", "body_base64": base64.b64encode(dice.randbytes(20_000)).decode()}]
    append(ingest, "t", [{"id": str(id), "parent": None, "events": events()} for id in range(at, at + 200)])
    at += 200
assert wait_for(lambda: not must(ingest, "GET", "/v1/trees/t")["merge_lag_s"], 120), "the tree is not merged"


def ask():
    began = time.time()
    if "--counts" in sys.argv:
        status, data, _ = call(query, "GET", "/v1/trees/t/counts?kinds=log&contains=ab", timeout=200)
    else:
        text = b"SELECT count(*) FROM events WHERE kind = 'log' AND bytes > X'80'"
        status, data, _ = call(query, "POST", "/v1/trees/t/sql", text, timeout=200)
    print(f"{status} after {time.time() - began:.1f} s: {data[:260].decode()}")
    assert status, "no reply"
    return json.loads(data).get("error")


if "--control" not in sys.argv:
    assert c.faults(links={"query-0": 1.5e6}) == 200
error = ask()
assert c.faults() == 200
assert wait_for(lambda: not ask(), 60), "the query fails on a sound store too"
verdict(
    bool(error) and not error["retryable"],
    f"a slow store gave a light query the final error {error and error['code']}",
)
