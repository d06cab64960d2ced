# A job's last file stays in a dropped tree (open)

**Found by** a sweep of the simulation: seed 70115752 at 3335716. Later commits give that seed another history.

**Cause,** from its trace. With no grace period, a merge's upload landed 6 ms after the last listing of its dropped partition, and the descriptor then forgot the incarnation. The compact node meant to empty it again
7 s later, but only its memory said so, and it was killed first. No answer depends on the file.

**Not fixed.** `Chore::Partition` should call `retire_again`, which records that in the descriptor, where it now spawns `collect_stragglers`. That has not been tried.
