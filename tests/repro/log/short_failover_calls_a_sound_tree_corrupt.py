"""The store fails over to a replica that lacks one append to one tree. A query node that lives through that calls another tree
`corrupt`, which has lost nothing, for 10 s or longer. A fresh node answers the same question from the same store.

Promise, B7: an outage gives a retryable error. CHANGELOG.md: "A sound copy is now served", and "A lost slot costs no appends of a tree that had nothing in it."
Cause: the owner has told the node how far its log is saved, and `Reader::counted` keeps that for every partition in the log.
The node has no piece from the lost slot, so `confirm_view` passes, and `prove_end` reports a loss that the store does not show.
Right: the count, or a retryable error. --control lets the node ask nothing between the copy and the failover."""

# By hand: the node may notice the failover by its witness or the roster

from rig_gateway import *
from rig_log import *

c = small_cluster()
ingest, query, gateway = c.url("ingest0"), c.url("query0"), Gateway(c)
sound, asked, shortened = [Chain(ingest, tree).grow() for tree in ("sound", "asked", "shortened")]
assert counted(query, "sound") == counted(query, "asked") == 1
gateway.replicate()
shortened.grow()
assert CONTROL or counted(query, "asked") == 1
gateway.store = gateway.replica
call(ingest, "POST", "/v1/trees/shortened/streams")
assert wait_for(lambda: not c.alive("ingest0"), 20, pause=0.05), "the owner has not noticed"
c.start("ingest0")

began, answers = time.time(), []
while time.time() < began + 30 and answers[-1:] != [1] and c.alive("query0"):
    answers.append(counted(query, "sound", patience=0))
    time.sleep(0.5)
wrong = [answer for answer in answers if "corrupt" in str(answer)]
print(f"{len(wrong)} answers in {time.time() - began:.0f} s; the node lives: {c.alive('query0')}")
assert c.verify("sound", gateway.replica)[0] == 0
verdict(wrong, f"the sound tree gives {wrong[:1]}")
