# A pattern's only match stays folded

**Found by:** a tester who used the page as an engineer would, a model.

**How it showed.** `n` marked a node of 100 events, and the line was not shown.

**Cause.** A match was made current only if its node had several.

**Fix.** It always is.

**Cost.** None.

**Test.** `test_the_only_match_of_a_pattern_is_unfolded`.
