# The keyboard loses its place

**Found by:** a tester who used the page as an engineer would, a model.

**How it showed.** After Back, Tab went to the top. After a click on a lane, a chip or Leaf, Page Up and `N` did nothing.

**Cause.** Nothing in a restored list had the focus, and a path's keys were heard only inside its rows.

**Fix.** The link that was opened has the focus again. The keys go to the pane that was used last, unless a box or a panel has a use for them.

**Cost.** None.

**Test.** `test_tab_goes_on_from_the_row_that_was_opened`, `test_the_keys_move_a_path_after_a_click_beside_it`.
