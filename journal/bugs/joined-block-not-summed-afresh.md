# A merge's balance did not check a joined block

**Found** in the project's own history, by a model: 930c3e5 weakened the check for speed, and c2d13ea restored it for parents only. No loss was seen.

**The cause.** A block that kept its parts compressed took the sum of their sums. The merge then compared those sums with themselves, so a join that lost, repeated or
swapped events would have been published, and its inputs deleted.

**The fix.** The joined body is decoded as a reader would decode it, and the sum is made from its ids, parents and payloads. That replaces the check of the parents.

**The cost.** A merge decompresses and hashes each block that it joins. It still does not compress it again. This was not timed.

**Test.** `a_joined_block_balances_only_if_it_has_the_nodes_that_its_parts_summed` gives one part another's body. It fails without the fix.
