# The gate passed where it was in doubt

**Found by:** a tester of triage, a model.

**How it showed.** It passed a return after a mark through a quiet night (`fixed_mark_on_a_quiet_night_misses_the_return`) or without the kinds (`fixed_mark_without_kinds_misses_the_return`), behind another project's mark (`other_projects_mark_hides_a_returned_bug`), and after a clock that was ahead (`clock_that_was_ahead_hides_returned_bugs`). It passed a new bug with a misspelled kind (`gate_passes_with_a_misspelled_kind`), against the tree itself (`gate_against_itself_passes`), and by a mark of `2pc` in `9p` (`names_with_a_leading_digit_share_marks`).

**Cause.** A mark fell back on its own time. The later of two projects' marks won. Times were trusted. Unknown kinds only warned. All names with a leading digit were one project.

**Fix.** A mark falls back on its tree's last commit. Each project is judged alone, and a return wins. A mark whose crash lies in its own future makes every other crash a return. A kind that is nearly the same fails the gate, and a tree is refused as its own baseline. A project is the first word with a letter, and what the old shared record holds still counts.

A wrong clock is still missed if the mark is made only after the true time has caught up.

**Cost.** None.

**Test.** The stories in `marks.rs`, `a_project_is_a_names_first_word`, and the scripts.
