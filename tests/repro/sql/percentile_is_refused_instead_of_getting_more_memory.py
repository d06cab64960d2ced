"""`median` or `percentile_cont` of a few million rows gets 400 `bad_request`, although it fits the query's memory.

The message is "failed to reserve … values for percentile_cont accumulator: memory allocation failed". The query has had only
the first quarter of its memory, and is never started again with all of it. If another allocation happens to fail first,
the same query is started again and answered.

Promise: "A query begins with a quarter of that memory. If it needs more, it starts again with all of it", and past 400 MiB it
gets `too_large` (L10; docs/reference/limits.md#sql). 400 means a mistake in the text (L9).
Cause: crates/sql/src/process/mod.rs `evaluate` knows a failed allocation only by Rust's abort, by ResourcesExhausted and by
ARROW_HAS_NO_MEMORY. DataFusion's `try_reserve` gives an ordinary error in other words, which becomes BadRequest.
Right: the percentile.
The control takes the same percentile of a tenth of the rows.
"""

# Open: percentile is refused instead of getting more memory
# By hand: it times something, or takes much of the machine
from rig_arrow import chain
from rig_sql import *

STREAMS, DEPTH = 16, 400_000
c = Cluster(*SMALL, *INSTANT)
must(c.url("ingest0"), "PUT", "/v1/trees/t")
for _ in range(STREAMS):
    chain(c.url("ingest0"), "t", DEPTH)
ask = lambda query: final(c.url("query0"), "POST", "/v1/trees/t/sql", query.encode())[:2]
print("median:", *ask("SELECT median(depth) FROM nodes"))
where = f" WHERE depth < {DEPTH // 10}" if IS_CONTROL else ""
replies = [
    ask(f"SELECT percentile_cont(0.9) WITHIN GROUP (ORDER BY depth) FROM nodes{where}") for _ in range(5)
]
print(*replies, sep="\n")
if any(status not in (200, 400) for status, _ in replies):
    raise RuntimeError("the query got neither an answer nor 400")
refused = sum(status == 400 for status, _ in replies)
verdict(refused > 0, f"{refused} of 5 percentiles of {STREAMS * DEPTH:,} depths got 400 for want of memory")
