"""A count with a costly pattern needs far more than the 120 s that a question may take.

Promise B7: a retryable error is one that a retry can cure.
Cause: the node could not tell such a question from one that others have slowed.

Expected: the answer, or a final error. --control uses a cheap pattern.
"""

# By hand: it keeps several cores busy for two minutes, and a node that shares them rightly answers 429.

import random
from urllib.parse import quote

from rig import *

c = Cluster(*SMALL, *INSTANT)
ingest, query = c.url("ingest0"), c.url("query0")
must(ingest, "PUT", "/v1/trees/t")
first, letters = stream(ingest, "t"), bytes(b"ab"[n % 2] for n in range(256))
for n in range(100):
    body = random.randbytes(1 << 20).translate(letters).decode()
    append(ingest, "t", [node(first + n, None, ("log", body))])

pattern = "c" if "--control" in sys.argv else "[ab]*a[ab]{4000}[^ab]"
status, body, _ = call(query, "GET", f"/v1/trees/t/counts?kinds=log&regex={quote(pattern)}", timeout=200)
assert status, body
verdict(status == 429, f"the only question on the node got {body[:160]}")
