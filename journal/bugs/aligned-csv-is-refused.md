# A CSV file that is aligned with spaces is refused

**Found by:** the tester of the command line's fixes, a model. Only a line of its report was left, so the case was built anew.

**How it showed.** 0.4.0 took it.

**Cause.** The fix for [trimmed bodies](import-alters-bodies.md) refused any further space around any cell.

**Fix.** Cells without quotes are trimmed again. A row is refused only if its body has further spaces, and neither the header nor another cell has.

**Cost.** In an aligned table, a body keeps its own outer spaces only in quotes.

**Test.** `a_table_may_be_aligned_with_spaces`.
