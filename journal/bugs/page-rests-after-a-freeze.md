# Following is silent after a frozen node wakes

**Found by:** a tester who used the page as an engineer would, a model.

**How it showed.** After a freeze of 60 s, nothing came for another 58 s.

**Cause.** Each poll was followed by a rest as long as itself.

**Fix.** A rest lasts at most 3 s. The health check starts after 1 s, where it was 2 s.

**Cost.** A follower whose count takes longer than 3 s keeps the server busy for more than half of the time.

**Test.** `test_following_goes_on_soon_after_a_long_freeze`.
