# The slow twin of a slot hid the loss of one of several stores

- **Found by** a tester of the fixes to the log, a model.
- **Showed as** appends that were acknowledged for as long as they came, and gave `corrupt`. One of two stores had failed over to a replica that lagged by under a second, and a raced write landed in it.
- **Cause.** Two fixes did not combine. [One](owner-writes-on-behind-one-stores-loss.md) let the last slot in each store stand for the earlier ones there, even if it could land again.
  [The other](slow-twin-of-a-slot-hides-a-failover.md) reached back past such slots by their numbers, whatever their stores.
- **Fix.** One walk does both (`slots_that_stand_for_all`): in each store, it takes the last slots back to one that cannot land again.
- **Cost.** One more read in a commit for each such slot, and at most four in each store.
- **Left.** Five slots in a row of one store that all land twice.
- **Test.** The script `slow_twin_hides_one_stores_loss`.
