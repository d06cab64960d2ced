"""Four workers each open a stream in a new tree of an empty cluster, each through another node, as behind a load balancer. All four
streams get the same partition, and keep it for good. So together they can append only what one partition takes.

Promise W17, and docs/deploying.md: "while the cluster has fewer than 32 partitions in use, a tree's first streams each get their own".
D1: a load balancer needs no sticky routing.
Cause: crates/engine/src/catalog/spread.rs, `partition_for_stream`, counts only the streams that this node was asked to open.

Expected: four partitions. --control opens all four through one node.
"""

# Open: first streams share one partition

from rig import *

c = Cluster("--ingest", "2", "--query", "2", "--compact", "1", *INSTANT, "--memory", "256MiB")
urls = [c.url(name) for name in c.names("ingest") + c.names("query")]
must(urls[0], "PUT", "/v1/trees/t", headers={"Accept": "application/json"})
if "--control" in sys.argv:
    urls = urls[:1] * 4
# The top ten bits of an id are its bank, and each bank belongs to one partition.
banks = [stream(url, "t") >> 54 for url in urls]
print("the streams' banks:", banks)
verdict(len(set(banks)) < 4, f"the first 4 streams of a new tree lie in {len(set(banks))} of its partitions")
