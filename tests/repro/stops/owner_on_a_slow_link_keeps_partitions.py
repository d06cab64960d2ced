"""F3: "A node that is unreachable, cut off one way or very slow loses its partitions within 5 s". Not if its link to the store is slow.

One of three ingest nodes gets 20 KB/s to the store, and the others keep their full links. A batch of 1 MB to one of its
streams is not saved for about a minute, and all that time the node stays in the roster, with /healthz 200.

Cause: the only test of a node's way to the store (crates/engine/cluster/src/store/liveness.rs, `works_within`) writes a few bytes, which pass at
once beside the commit. A commit that has been on its way for a long time is no part of the report in cluster/membership/store_check.rs.

Expected: the partition moves, and the batch is saved within seconds. --control cuts the link to 1 byte a second, which is noticed.
"""

from rig import *

c = Cluster("--ingest", "3", "--query", "1", "--compact", "1", *INSTANT, "--memory", "512MiB")
query, slow = c.url("query0"), c.url("ingest1")


def members():
    return [member["url"] for member in must(query, "GET", "/v1/status")["members"]]


assert wait_for(lambda: len(members()) == 5, 30)
must(query, "PUT", "/v1/trees/t")
for _ in range(100):
    status, body, headers = call(query, "POST", "/v1/trees/t/streams")
    if status == 200 and headers["Rootline-Route"] == slow:
        break
else:
    raise RuntimeError("the node owns no partition")
batch = [node(int(json.loads(body)["first_id"]), None, ("log", os.urandom(1_000_000).hex()))]
c.faults(links={"ingest-1": 1 if "--control" in sys.argv else 20e3})
saved = threading.Event()
threading.Thread(target=lambda: (append(query, "t", batch), saved.set()), daemon=True).start()
verdict(
    not saved.wait(20),
    f"the batch was not saved in 20 s, and the node {'still serves' if slow in members() else 'is suspended'}",
)
