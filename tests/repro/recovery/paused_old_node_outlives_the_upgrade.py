"""An ingest node of 0.8.0 is paused while the other nodes are upgraded. The new ones become ready. When it wakes it runs on for good, passes
`/healthz`, and answers appends to a sound tree with the final error `corrupt`, which ends a writer. It also takes older trees' partitions
from their new owners.

Promises U2 and F1: new nodes are not ready while an older one runs, and a pause costs time, but never a right answer.
Cause: crates/engine/src/store/upgrade.rs, `shut_earlier_releases_out`, only replaces the roster. That keeps old nodes from starting. One
that runs takes the roster for damaged, and goes on with the last that it knew.
Right: the old node exits or is not ready, or its answer is right or retryable. Setting its witness back might end it.
--control kills the old node, and starts a new one in its place."""

# Needs: RELEASE_0_8_0

import rig
from rig_recovery import *

rig.BIN = os.environ["RELEASE_0_8_0"]
c = small_cluster(ingest=2)
plant(c.url("ingest1"), "earlier")
time.sleep(5)  # until its witness has been raised
judge_a_node_that_sleeps_through_the_upgrade(c)
