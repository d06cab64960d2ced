"""A tree is dropped and created again, twelve times, with no fault. A node that knew the old tree routes by it for seconds.

Expected: opening a stream through that node succeeds within 3 s, as it does through any other.
"""

from rig import *

c = Cluster("--ingest", "3", "--query", "1", "--compact", "1")
ingests, query, slow = [c.url(name) for name in c.names("ingest")], c.url("query0"), 0
time.sleep(4)
for life in range(12):
    must(ingests[0], "PUT", "/v1/trees/t")
    for ingest in ingests:  # they learn of the new tree; the query node does not
        must(ingest, "GET", "/v1/trees/t")
    began = time.time()
    status, reply, _ = call(query, "POST", "/v1/trees/t/streams")
    print(
        f"life {life}: opening a stream: {status} after {time.time() - began:.2f} s",
        reply if status != 200 else "",
    )
    slow += status != 200 or time.time() - began > 3
    must(query, "GET", "/v1/trees/t")
    must(ingests[0], "DELETE", "/v1/trees/t")
verdict(slow, f"opening a stream failed or took over 3 s in {slow} of 12 lives")
