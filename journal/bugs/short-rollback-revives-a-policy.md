# A very short rollback still revived a withdrawn policy

**Found** in the list of what is not promised, and shown by a story.

**How it showed.** The store lost the last moment, and the node that had confirmed the withdrawal died with it. No other node had seen anything that was lost, so the policy was not held, and dropped the tree.

**Fix.** A withdrawal is confirmed only once the roster has been renewed after it. Every member hears of that roster, and stops if the store loses it.
Having all members read the descriptor was the other idea, but they forget idle trees.

**Cost.** A withdrawal takes up to 2 s longer.

**What is left.** It is confirmed after 4 s even with no renewal. A new policy does not wait: its time runs from its write, so a late reply would shorten it for its caller.

**Test.** `held_policies::nor_does_a_short_one_that_kills_all_who_have_seen_the_withdrawal`.
