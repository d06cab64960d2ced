# `import` refuses files that 0.4.0 read rightly

**Found by:** the tester of the clients' fixes, a model.

**How it showed.** It refused an unnamed index with `0.0`, `-1` or `NA`, and `skip=score` for a column `Score (%)`.

**Cause.** [An index](import-drops-an-index.md) had to be digits, and [a skipped name](skip-takes-a-namesake.md) had to agree in its marks both ways.

**Fix.** An index may hold any whole number or missing value, in every format. A column may have marks that the item lacks.

**Cost.** Parquet's index is read, in a pass of its own.

**Tests.** `what_has_one_meaning_needs_no_option` and `what_is_ambiguous_is_refused_with_the_option_that_settles_it`.
