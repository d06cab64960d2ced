# The page lost a mark at the bottom of the list

**Found by:** CI, where `test_the_mark_outlasts_its_filter_and_a_smaller_window` failed once under load.

**How it showed.** After the filter was cleared, the list began 1,500 nodes above the mark.

**Cause.** By the failed page's rows, the marked row had been just below the list's last. The likely way there: the browser's driver scrolled the row to the bottom to click it, and then the strip came and shortened the list.
A mark that is out of view is not the reader's place, so the top row was kept in its stead.

**Fix.** A mark that was in view stays there when the list shrinks.

**Tests.** `test_a_mark_at_the_bottom_stays_the_place_when_the_list_shrinks` makes that order. The old test now waits for the strip before its click, since a row can also move between the press and the release.
