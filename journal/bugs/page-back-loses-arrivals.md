# Back loses what had arrived

**Found by:** a tester who used the page as an engineer would, a model.

**How it showed.** After opening an arrival, Back showed no arrivals and no "new" marks.

**Cause.** They lived only in the view, which was built anew.

**Fix.** The arrivals, their token and the groups' first counts are kept with the entry in the history.

**Cost.** None.

**Test.** `test_back_returns_to_what_had_arrived`.
