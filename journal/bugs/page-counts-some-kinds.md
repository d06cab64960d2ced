# The page counts only some kinds

**Found by:** a tester who used the page as an engineer would, a model.

**How it showed.** 40 kinds of crash gave "32 of 72 runs crash", and 81 kinds gave 64 matches.

**Cause.** The page cut its list of kinds to fit one call for outcomes. An outline dropped the events of all but 64 kinds.

**Fix.** Outcomes are asked for 64 kinds at a time and merged. An outline counts the other kinds together in `other_events`, and the note on missing lanes stands below the strip.

**Cost.** One more call for each 64 kinds. Past 64 no turning point is sought, and the page says so.

**Test.** `test_the_runs_of_every_kind_of_crash_are_counted`, `test_the_matches_of_every_kind_are_counted`.
