"""A key that 120,000 scattered nodes share, an eighth of the limit, takes a read for each. 0.3.0 answered from the index alone.

Promise Q10 (`keys?key=K` lists up to 1,000,000 nodes), P2. docs/reference/api.md admits "a few thousand a second", but not that a client gives up and never gets the answer.
Each node here fills a block with one compressible body, which only keeps the tree cheap to write.

Cause: query/keys.rs. An index row has only 62 bits of the key's hash, so the key is read again from each block that a row names.

Expected: Python's `find_key`, with its defaults, gives the ids within its 30 s.
--control gives the key to 1,000 of the nodes."""

import rootline
from rig import *

N = int(os.environ.get("NODES", 120_000))
SHARING = 1000 if "--control" in sys.argv else N
c = Cluster(*SMALL, "--memory", "2GiB")
tree, body = rootline.Client(c.url("ingest0")).create_tree("t"), b"." * (97 << 10)


def write(part):
    with tree.writer() as writer:
        for n in range(part, N, 4):
            writer.append(None, [("log", body)], key="timeout" if n < SHARING else None)


began = time.time()
list(ThreadPoolExecutor(4).map(write, range(4)))
print(f"written in {time.time() - began:.0f} s")
wait_for(lambda: not must(c.url("query0"), "GET", "/v1/trees/t")["merge_lag_s"], 30)
began, reads = time.time(), metric(c, "query0", "rootline_store_reads_total")
found = ThreadPoolExecutor().submit(
    lambda: len(rootline.Client(c.url("query0")).tree("t").find_key("timeout"))
)
wait_for(found.done, int(os.environ.get("PATIENCE", 100)))
took, outcome = time.time() - began, (found.exception() or found.result()) if found.done() else "no answer"
print(
    f"find_key: {outcome} after {took:.0f} s and {metric(c, 'query0', 'rootline_store_reads_total') - reads:.0f} reads"
)
c.close()
verdict(outcome != SHARING or took > 30, f"a key of {SHARING} nodes gave {outcome!s:.80} after {took:.0f} s")
