"""A question takes a live node 40 s or more. Over HTTP it is answered. The command line cuts it off after 30 s, asks again, and
exits with 75, whatever `--retry-for` says. No option lets it wait. (Here a pattern makes it slow; a large tree does too.)

Promise: C3, I1 (rust-client.md: "a slow query is not cut off"; cli.md: after 75 "the same command may succeed later"; api.md
lets a question run for 120 s).
Cause: crates/client/src/transport/reply.rs, `wait`, ends an attempt at `timeout` although the node answers its probes, and
the next attempt gets no longer. crates/cli/src/connection.rs leaves `timeout` at 30 s.
Expected: with `--retry-for 50` the command gives the answer.
--control: the question takes about 10 s.
"""

import random
from urllib.parse import quote

from rig import *

SECONDS, PATTERN = 10 if "--control" in sys.argv else 70, "[01]*1[01]{300}2"
#: As many as a batch has room for. A fast machine needs more.
NODE_EVENTS = 660
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")


def ask(tree, bits):
    """Fills a tree, and times the question over HTTP."""
    must(url, "PUT", f"/v1/trees/{tree}")
    events = [("log", f"{random.getrandbits(100_000):b}x2") for _ in range(bits)]
    first = stream(url, tree)
    for index, start in enumerate(range(0, bits, NODE_EVENTS)):
        append(url, tree, [node(first + index, None, *events[start : start + NODE_EVENTS])])
    began = time.time()
    status = call(url, "GET", f"/v1/trees/{tree}/counts?regex={quote(PATTERN)}", timeout=150)[0]
    return status, time.time() - began


status, took = ask("t", round(10 * SECONDS / ask("sample", 10)[1]))
print(f"over HTTP: {status} after {took:.0f} s")
began = time.time()
code, said = run("counts", "t", "--regex", PATTERN, "--retry-for", 50, "--url", url)
print(f"the command: exit {code} after {time.time() - began:.0f} s:", said[:120])
verdict(
    status == 200 and code != 0,
    f"a question that is answered in {took:.0f} s is never answered on the command line",
)
