# A link that was copied among the arrivals opens at the top

**Found by:** a tester of the clients, a model.

**How it showed.** The link's row was not loaded.

**Cause.** The list read on to the row only if its id was below the last listed one's, and an arrival's is mostly higher.

**Fix.** It reads on to the row, unless that is still among the view's arrivals.

**Cost.** Such a link reads every match before its row.

**Test.** `test_a_link_that_was_copied_among_the_arrivals_opens_at_its_row`.
