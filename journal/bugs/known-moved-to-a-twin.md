# `known` moved to a twin that had run beside it

**Found** by a model that tested the new signatures on real processes.

**How it showed.** A bug on line 40 was known. Tuesday also had a new one on line 45, and Wednesday had only that. Compared with Tuesday, it showed as `known`.

**Cause.** `moved_heirs` compared only the marked tree with the present one, between which the bug seems to have moved.

**Fix.** If the baseline has the bug, on the same line or on one from which it has surely moved, that must be the marked bug too. Adding the baseline's texts to the marked tree's would have been shorter, but would stop `known` at a bug that moves on two nights running. `fixed` still follows in doubt.

**Cost.** Two more comparisons of texts for each `known` that has moved, and no request. Without a baseline that has both, the twin is still taken for the old bug.

**Test.** `renamed_bugs::known_moves_to_no_bug_that_ran_beside_it_in_the_baseline`.
