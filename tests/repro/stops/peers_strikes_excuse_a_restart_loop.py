"""Two of three ingest nodes have each restarted four times. Then the third falls into a restart loop.

Life after life of it is given partitions, and their appends wait for a takeover each time. They have paused for 7.4 s.

Promise: F5 (ownership.md: a restarted node is given work at once only the first time, so a restart loop gets none).
Cause: cluster/coordinator.rs, `seat_newcomers`, subtracts the strikes that all its peers have, although it did not share their restarts.

Expected: at most two of its five lives are given work. --control leaves the peers' restarts out.
"""

from rig import *

c = Cluster("--ingest", "3", "--query", "1", "--compact", "1", *INSTANT, "--memory", "512MiB")
url = c.url("query0")
time.sleep(3)


def restart(name):
    """Whether its new life is given work at once."""
    c.stop(name)
    wait_for(lambda: not serves(name), 3, pause=0.05)
    c.start(name)
    return wait_for(lambda: serves(name), 1.5, pause=0.05)


def serves(name):
    return c.url(name) in [member["url"] for member in must(url, "GET", "/v1/status")["members"]]


for name in [] if "--control" in sys.argv else ["ingest0", "ingest2"] * 4:
    restart(name)
    time.sleep(1)
lives = [restart("ingest1") for _ in range(5)]
print("given work:", lives)
verdict(sum(lives) > 2, f"{sum(lives)} of 5 lives in a restart loop were given work")
