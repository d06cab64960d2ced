# A child of a node that was given up was acknowledged

- **Found by** a tester of recovery, a model.
- **Showed as** a 200 ten seconds after `recover` had ended, and then `corrupt` for the child's path and the tree's counts.
- **Cause.** An idle owner never meets the recovery's fence. It went on vouching for its nodes by a mark, whose slots a recovery leaves alone. Reading showed a second way: a child whose checks have passed may land after the recovery's last look.
- **Fix.** An owner vouches only while its manifest is at most 3 s old, and stops once it reads the cut. After a cut, the recovery waits that long, fences the logs of all the tree's open epochs, and plans again.
- **Cost.** One read of the manifest each second for a partition that is asked for parents, and one more round trip after a pause. A recovery that cuts a tree of several partitions takes 3 s longer, and its owners begin new logs. A child that is acknowledged while the command still runs is given up and reported by it.
- **Tried or weighed.** Looking for a fence behind the mark costs a read for each commit and foreign log. New nonces in the mark's slots cost nothing. But both checks run beside the child's write, so the child would be stored unacknowledged, and the tree be `corrupt` again. Neither was built.
- **Tests.** `no_child_of_a_node_that_was_given_up_is_acknowledged`; the script `recovery/child_of_a_given_up_node_is_acknowledged`.
- **The first fix had a hole,** which a tester of the fixes, a model, showed: a recovery that was killed after its cut and run again skipped the fences (`recovery/repeated_recovery_lets_a_late_child_in`). Now every recovery of a tree that has ever been cut waits and fences once.

- **Two more holes.** The logs were fenced only after the cut, so a child could be acknowledged while the command stalled there. They are now [fenced before](../keeping-what-survives.md#freezing).
  And a parent from the node's own cache was checked only after the child's write. The child was refused but stored, and the tree was `corrupt` again. That is what `repeated_recovery_lets_a_late_child_in` showed now and then. I did not trace a failing run of it: a story with a cached parent has the same end.
  A cached parent now needs a manifest that is at most 3 s old, which costs one round trip after a pause.
  The tests are `no_child_of_a_lost_node_is_acknowledged_while_a_recovery_stalls_after_its_cut` and `a_parent_that_is_cached_from_before_a_recovery_gets_no_stored_child`.
