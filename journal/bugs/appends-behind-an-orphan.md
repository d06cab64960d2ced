# Appends were acknowledged behind a lost parent

**Found by.** A known issue of 0.8.0.

**How it showed.** After a failover, a partition could not be read for 30 s, and an owner acknowledged appends behind a child whose parent was lost.

**Cause.** Any failure of the search for orphans other than `corrupt` cleared the suspicion. By reading, a piece also checked its parents beside its write, so the check could pass on the old store and the write land in the replica.

**Fix.** Only a search that began after the suspicion and succeeded clears it. A node suspects orphans anew in each of the cluster's uptimes, and not only in its first. Openings and seals wait too. Parents are checked after the slot is written, beside the record of its acknowledgement, which adds no round trip of its own.

**Tried and undone.** Waiting for a search at every takeover from a failed node. The stories that lose a third of the nodes then passed their 2 s, and one unreadable partition stopped its whole tree after a plain restart.

**What is left.** An owner that lives through a rollback and loses nothing itself can still take a child of another owner's orphan.

**Tests.** `recoveries::no_append_is_acknowledged_behind_an_orphan_whose_parents_cannot_be_read`.
