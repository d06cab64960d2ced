"""A question takes a live node between 20 s and the 120 s that it may take. Over HTTP and on the command line it is answered.

Python's default client cuts it off after 10 s, asks again, cuts that off after 20 s, and raises the retryable `Unavailable`.
Every later call starts at 10 s again, so none ever succeeds. Only a larger `retry_for` helps, and the error does not say so.
(Here a pattern makes it slow; a large tree does too.)

Promise: P13 (python.md: after a `RetryableError` "the same call may succeed later"; api.md lets a question run for 120 s).
Cause: python/src/rootline/transport.py, `call`, takes a node that is computing for a silent one. It does not ask `/healthz`, as
the Rust client and the page do.
Expected: the call gives the answer.
--control: the question takes about 5 s.
"""

# By hand: it times a question, and takes over a minute.

import random
from urllib.parse import quote

import rootline
from rig import *

SECONDS, PATTERN = 5 if "--control" in sys.argv else 40, "[01]*1[01]{300}2"
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")


def ask(tree, events):
    """Fills a tree with one node, and times the question over HTTP."""
    must(url, "PUT", f"/v1/trees/{tree}")
    events = [("log", f"{random.getrandbits(100_000):b}x2") for _ in range(events)]
    append(url, tree, [node(stream(url, tree), None, *events)])
    began = time.time()
    status = call(url, "GET", f"/v1/trees/{tree}/counts?regex={quote(PATTERN)}", timeout=150)[0]
    return status, time.time() - began


status, took = ask("t", round(10 * SECONDS / ask("sample", 10)[1]))
print(f"over HTTP: {status} after {took:.0f} s")
began, error = time.time(), None
try:
    rootline.Client(url).tree("t").counts(regex=PATTERN)
except rootline.RetryableError as raised:
    error = raised
print(f"Python, after {time.time() - began:.0f} s: {error!r}")
verdict(status == 200 and error, f"a question that is answered in {took:.0f} s is never answered in Python")
