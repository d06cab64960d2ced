"""K72. While the store is slow, a count that usually takes seconds gets the final error `too_large`, and is told to narrow itself.

A tree has 1.5 million nodes of 200 bytes. The only query is a count with `preceded_by`, on a cold node of 256 MiB. Each request to the store
then takes 0.4 s longer. With --link the node has 1 GiB and a link of 1.5 MB/s instead, which rightly gives 429.

Promises: B7 (overload and outage give a retryable error) and Q9 ("if other work or the store held the query up, it gets the retryable 429").
Cause: crates/engine/base/src/base/effort.rs, `within`. A second counts as the query's own if the node has sent 20 reads in it, and few of
them took over 0.5 s. Neither the time of those reads nor the wait for the link plays a part.
Right result: the answer, or a retryable error. --control leaves the store well.
"""

# Open: slow store gives a count a final error
# By hand: it times something, or takes much of the machine
from rig_arrow import ask, settle
from rig_doors import *

c = Cluster(*SMALL, "--memory", "1GiB" if "--link" in sys.argv else "256MiB")
url, STEP, BATCHES, rng = c.url("ingest0"), 20_000, 75, np.random.default_rng(1)
must(url, "PUT", "/v1/trees/t?partitions=1")
first = stream(url, "t")
for start in range(0, STEP * BATCHES, STEP):
    back = 1 + rng.integers(0, 200_000, STEP) * (rng.random(STEP) < 0.05)
    parents = np.maximum(np.arange(start, start + STEP) - back, 0).astype(np.uint64) + np.uint64(first)
    parents[0] *= np.uint64(start > 0)
    kinds = rng.choice(3, STEP, p=[0.93, 0.05, 0.02]).astype(np.int8)
    kinds = pa.DictionaryArray.from_arrays(kinds, pa.array(["log", "fault", "crash"]))
    bodies = pa.array([rng.bytes(200) for _ in range(STEP)])
    must(
        url,
        "POST",
        "/v1/trees/t/nodes",
        arrow(first + start, parents, events_of(STEP, kinds, bodies)),
        AS_ARROW,
    )
settle(url, "t", 30)


def count():
    c.stop("query0", signal.SIGTERM)
    c.start("query0")
    return ask(c, "query0", "/v1/trees/t/counts?kinds=crash&preceded_by=fault&preceded_by_contains=ab")


status, _, usual, *_ = count()
assert status == 200
if not CONTROL:
    assert (
        c.faults(
            **{"slow_key_rate": 1, "slow_key_ms": 400}
            if "--link" not in sys.argv
            else {"links": {"query": 1.5e6}}
        )
        == 200
    )
status, body, took, *_ = count()
assert status, body
is_final = status != 200 and not json.loads(body)["error"]["retryable"]
verdict(
    is_final, f"a count that takes {usual:.0f} s gets a final {status} after {took:.0f} s on a slow store"
)
