"""An ingest node of 0.8.0 that has never had a request is paused through the upgrade. When it wakes, it calls a sound tree `corrupt`.

Promise: a pause costs time, but never a right answer.
Cause: crates/engine/src/store/upgrade.rs ends an old node by lowering its witness's count, and this one's is still 1.
Expected: it exits or is not ready, or its answer is right or retryable."""

# Open: an unused node of 0.8.0 that was paused through the upgrade calls sound trees corrupt
# Needs: RELEASE_0_8_0

import rig
from rig_recovery import *

rig.BIN = os.environ["RELEASE_0_8_0"]
judge_a_node_that_sleeps_through_the_upgrade(small_cluster(ingest=2))
