"""The store takes one write a second to a name. A new tree with eight streams is closed at once, and that gets 503.

Promise B7: only overload and outages are refused.
Cause: other nodes finish the close too, and merge, so several contend for each manifest.
Right: each close succeeds at the first attempt. --control uses S3's profile."""

# By hand: it is a race, and takes over a minute

from rig_owners import *

store = start_store("s3" if CONTROL else "one-write-a-second")
start_node("ingest", store)
query, _ = [start_node(role, store).url for role in ("query", "compact")]
start_node("ingest", store)
settle(query, 4)


def fill_and_close(tree):
    must(query, "PUT", f"/v1/trees/{tree}")
    for first in [stream(query, tree) for _ in range(8)]:
        append(query, tree, [node(first, None)])
    return call(query, "POST", f"/v1/trees/{tree}/close")[:2]


replies = ThreadPoolExecutor(12).map(fill_and_close, [f"t{number}" for number in range(12)])
refusals = [reply for reply in replies if reply[0] >= 300]
verdict(refusals, f"{len(refusals)} of 12 closes are refused: {refusals}")
