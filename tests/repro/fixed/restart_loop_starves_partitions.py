"""One of three ingest nodes is killed after a second and started again at once, for 25 s, as by a supervisor.

Expected: no stream waits 5 s for an acknowledgement, since two ingest nodes are well. Each new life is given partitions at once.
"""

import itertools

from rig import *

c = Cluster("--ingest", "3", "--query", "1", "--compact", "1")
url = c.url("query0")
time.sleep(4)
must(url, "PUT", "/v1/trees/t")
acks = {stream(url, "t"): [] for _ in range(24)}


def write(first):
    while True:
        if (
            call(
                url,
                "POST",
                "/v1/trees/t/nodes",
                {"nodes": [node(first + len(acks[first]), None)]},
                timeout=30,
            )[0]
            == 200
        ):
            acks[first].append(time.time())
        time.sleep(0.05)


for first in acks:
    threading.Thread(target=write, args=(first,), daemon=True).start()
time.sleep(2)
began = time.time()
while time.time() < began + 25:
    c.stop("ingest2")
    c.start("ingest2", wait=False)
    time.sleep(1)
end = time.time()
times = [[began, *(t for t in times if began < t < end), end] for times in acks.values()]
pauses = sorted(round(max(b - a for a, b in itertools.pairwise(t)), 1) for t in times)
print("each stream's longest pause:", pauses)
verdict(
    pauses[-1] > 5,
    f"{sum(pause > 5 for pause in pauses)} of 24 streams waited over 5 s, and up to {pauses[-1]} s",
)
