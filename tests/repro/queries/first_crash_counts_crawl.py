"""Counts the first crash of each run, `kinds=crash&not_preceded_by=crash`, among HITS short runs below one root.

api.md allows 500,000,000 events of the named kinds, within 120 s. Expected: a cost like that of the same count with another
earlier kind, not dozens of times more. With HITS=3000000 it never answers, and says 429 "retryable" after 120 s each time.
"""

from rig_arrow import *

HITS = int(os.environ.get("HITS", 500_000))
c = Cluster(*SMALL)
ingest, query = c.url("ingest0"), c.url("query0")
must(ingest, "PUT", "/v1/trees/t")
root = chain(ingest, "t", 1, kinds="boot")
put(ingest, "t", stream(ingest, "t"), np.full(HITS, signed(root)), "crash", b"assertion failed")
settle(query, "t")
other = ask(c, "query0", "/v1/trees/t/counts?kinds=crash&preceded_by=boot")
first = ask(c, "query0", "/v1/trees/t/counts?kinds=crash&not_preceded_by=crash")
verdict(
    first[0] != 200 or first[3] > 10 * max(other[3], 0.5),
    f"{first[0]} after {first[3]:.0f} s of CPU, against {other[3]:.1f} s",
)
