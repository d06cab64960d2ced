"""A search with an older token reads a denied receipt without a pause, until it gets 429 after two minutes.

Promises B7 and H5: under an outage the system refuses with a retryable error. The store lists the receipt, and says
that it is absent when it is read.

Cause: `merged_epoch_before` in crates/engine/storage/src/partition/continuity.rs lists and reads again, with no bound and
no pause, for as long as `read_slot` gives `None`.

Right result: a retryable error after a few reads. With --control the store gives the receipt.
"""

from rig_log import *

MOST_READS = 300
c = small_cluster()
store = c.url("store0")
chain = Chain(c.url("ingest0"), "t").grow()
token = must(chain.url, "GET", "/v1/trees/t/events?since=now")["since"]
for _ in range(2):
    restart(c, "ingest0")
    chain.grow()
must(chain.url, "POST", "/v1/trees/t/close")
assert wait_for(lambda: not must(chain.url, "GET", "/v1/trees/t")["merge_lag_s"], 60)
receipt, reads = receipts(store)[1], []


def deny(method, path, _):
    if method == "GET" and path.endswith(receipt):
        reads.append(path)
        return None if CONTROL or len(reads) > MOST_READS else NO_SUCH_KEY
    return None


url = Node("query", "s3://rootline", Proxy(store, deny).url).url
began = time.monotonic()
status, body, _ = call(url, "GET", f"/v1/trees/t/events?since={token}")
assert reads and status in (200, 503), (status, body)
verdict(
    len(reads) > MOST_READS,
    f"one search read the receipt {len(reads)} times in {time.monotonic() - began:.1f} s, until the store gave it",
)
