# The page guessed the wrong kinds of crashes and faults

**Found by:** a tester of tokens, the HTTP API and the page, a model.

**How it showed.** After `prune --keep panic` it hid the bugs of `crash` (`page_hides_the_bugs_of_a_pruned_tree`). It took `default_config` for a fault (`page_takes_default_config_for_a_fault`). Among 70,000 kinds it found no crash (`page_finds_no_crashes_among_many_kinds`).

**Cause.** `kinds.js` used one list for counts and for bugs, matched `fault` within words, and passed over `kinds_truncated`.

**Fix.** Bugs have their own list, with every kind whose bugs a pruning stores. Faults go by whole words. Where the list of kinds is cut, the command line's defaults are added. The page still guesses by itself, so it misses a `panic` that lies beyond the cut.

**Cost.** None.

**Test.** The three scripts, in Chromium.
