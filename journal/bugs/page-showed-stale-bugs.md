# The page showed stale or contradictory bugs

**Found by:** a tester of tokens, the HTTP API and the page, a model.

**How it showed.** A followed list missed a new mark (`followed_bugs_stay_stale`). A dropped tree kept its chips (`page_keeps_a_dropped_trees_counts`). Tabs lost the comparison (`page_loses_the_comparison_between_tabs`). "0 new" stood above a badge `new` (`page_says_0_new_beside_a_new_bug`). Leaving a path logged an error (`leaving_a_path_draws_a_negative_width`).

**Cause.** The list was read again only when this tree's counts changed. Descriptions were kept by name for good. The tabs' links had only the kinds. The heading left out marked bugs. A timer outlived its view.

**Fix.** A followed list is read again every 8 s. A change of incarnation forgets the descriptions. The links carry `against` and `hide`. The heading counts what the badges show, and the timer checks its view.

**Cost.** One more question every 8 s while the Bugs tab follows.

**Test.** The five scripts, in Chromium.
