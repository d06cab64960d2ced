# A flood's latest nodes are not listed

**Found by:** a tester who used the page as an engineer would, a model.

**How it showed.** Of 5,000 arrivals, numbers 2,700 to 2,999 were listed.

**Cause.** The follower read 3,000 and then skipped to a new token.

**Fix.** It reads every page and keeps the last 300. The count is exact.

**Cost.** A follower of a tree that grows faster than the browser reads falls behind. It shows how far it has read.

**Test.** `test_a_follower_lists_the_latest_of_a_flood`, which replaces the test that expected the skip: `test_a_follower_that_skips_a_flood_says_so`.
