# Two clusters merged after a crash

- **Found by** the testers of the operator's tools and of the core's record, both models.
- **Showed as** one roster over two stores, after a cluster came back and another had its old addresses (`two_clusters_merge_after_a_crash`, `node_joins_another_cluster`).
- **Cause.** A new coordinator sent its roster to the addresses in it, and any node took a roster with a higher version. A poll counted whoever answered, and seated it.
- **Fix.** Calls name the life that they are meant for, and a voter counts only if its witness is in the candidate's store. See [who is a member](../who-is-a-member.md).
- **Test.** `a_stranger_has_no_vote_and_takes_no_roster`.
