"""X8 and F1: a group's `newest` is the node that was committed last, and no pause or restart costs a right answer.

One of two ingest nodes is paused. The other is killed and started again a few times, takes an append, and is killed for
good. The first goes on, and takes that node's child. Counts then give the parent as `newest`, although both are in one
stream and one log. Every clock is right.

Cause: each start puts the cluster's time up to 1.7 s ahead (cluster/membership/install.rs, `resume_time`), and only a
heartbeat passes that on. A running node takes the time neither from a roster that it installs nor from the last slot of
a log that it takes over, so the time steps back by the sum of those starts.

Expected: the child. --control lets the paused node go on two seconds before the other ends.
"""

from rig import *

RESTARTS = 12


def roster():
    return call(c.url("store0"), "GET", "/rootline/members/roster")[1]


def newest(name):
    (group,) = must(c.url(name), "GET", "/v1/trees/t/counts?kinds=crash")["groups"]
    return group


c = Cluster("--ingest", "2", "--query", "0", "--compact", "0", "--memory", "256MiB")
must(c.url("ingest0"), "PUT", "/v1/trees/t")
first = stream(c.url("ingest0"), "t")
c.signal("ingest0", signal.SIGSTOP)
for _ in range(RESTARTS):
    seen = roster()
    wait_for(lambda: roster() != seen, 30, pause=0.02)
    c.stop("ingest1")
    c.start("ingest1")
append(c.url("ingest1"), "t", [node(first, None, ("crash", "oom"))])
print(f"the parent's stamp is {newest('ingest1')['newest_ms'] / 1000 - time.time():.1f} s ahead")
if "--control" in sys.argv:
    c.signal("ingest0", signal.SIGCONT)
    time.sleep(2)
c.stop("ingest1")
c.signal("ingest0", signal.SIGCONT)
append(c.url("ingest0"), "t", [node(first + 1, first, ("crash", "oom"))])
group = newest("ingest0")
verdict(group["newest"] != str(first + 1), f"the parent is newer than its child: {group}")
