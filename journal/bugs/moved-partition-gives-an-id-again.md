# A partition that moved after a short failover gave a lost id out again

- **Found by** a model, as a suspicion in the known issues. A story then showed it in its first seed.
- **Showed as** a new stream with exactly the first id of one that the failover had lost.
- **Cause.** Owners draw their first id from a hash of the members, so that links between their streams are short. An owner that has lost writes exits, which changes that hash. But one that cannot read its partition notices nothing and stays a member. The coordinator moves the partition, and the next owner has the same hash.
- **Fix.** The hash also covers the coordinator's moves.
- **Not chosen.** A hash for each owner or epoch, which [makes links longer](../ids.md) in every tree.
- **Left.** A partition can also change owners when its tree grows. [That is fixed too](growth-gives-a-lost-id-again.md).
- **Cost.** Owners that start after a move draw another place than those before it, as after a change of members.
- **Test.** `ids::an_owner_that_lives_through_a_failover_gives_no_lost_id_out_again`.
