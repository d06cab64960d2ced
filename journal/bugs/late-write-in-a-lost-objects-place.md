# The simulation did not put a lost object back over a late write

**Found by:** a sweep of new seeds (2000000812405 and 2000000814924).

**How it showed.** After a manifest was lost, one of version 1 appeared, and the tree stayed `corrupt`. After a fence was lost, a commit appeared under its number and was collected, and `verify` missed the fence for good.

**A wrong guess.** A node seemed to have written both after the loss. The traces show that none did. The manifest's request was sent at 1.1 s and held until 10.6 s, and its object was lost at 8.2 s. The commit's was sent at 3.3 s and held until 10.6 s, and the fence was lost at 9.2 s. Both writers had been killed.

**Cause.** The store takes a conditional create whenever the name is free, and no design can recall a request. Rootline did right: no wrong answer, no live file deleted, and a message that says what to put back. But the simulation's operator put an object back only if its name was free, and so never did.

**Fix.** In the test. The operator overwrites, unless any node has sent a write to that name since the loss. So a node that begins a lost object again fails a seed as before.

**Test.** `a_first_manifest_that_lands_in_a_lost_ones_place_gives_corrupt_and_costs_no_file` and `a_commit_that_lands_in_a_lost_fences_place_adds_no_node_and_verify_asks_for_the_fence`. They pass on the unchanged engine. So does the second seed, with only the operator changed.

## Where the nodes still run

**Open.** In seed 2000720000121 a slow twin of a manifest's first write landed 47 ms after that manifest was lost. Other nodes answered `corrupt`, and the owner, which had seen version 2, exited. No answer was wrong.
The manifest really has gone back, and a node stops for any that has. To excuse the first version would also excuse a real rollback to it, so that was not tried.
`a_late_first_write_in_a_lost_manifests_place_stops_nobody` is expected to fail.
