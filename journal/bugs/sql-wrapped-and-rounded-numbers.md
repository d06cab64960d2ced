# SQL wrapped sums around, and rounded ids

**Found by:** a model that read the code, and models that tested 0.10.0.

**How it showed.** `9223372036854775807 + 1` was negative, and `sum(id)` was some small number. `id = 1662223081711411872.0` matched hundreds of nodes.

**Cause.** DataFusion's arithmetic on whole numbers wraps, also where it folds constants. It compares a whole number with a float as two floats.

**Fix.** In `rewrite/numbers.rs`, `+`, `-`, `*` and `<<` become checked functions, and `sum` adds in a decimal and checks its result. A cast from an id to a float fails where it would round, unless the query has written it. A compared literal of 2^53 or more keeps all its digits. The difference of two ids is a decimal, so it may be negative.

**Wrong guess.** A physical rule with `with_fail_on_overflow` would have missed constants, which are folded earlier.

**Cost.** `sum(time)` of nanoseconds and `avg(id)` are now errors, which name a cast. `id / 2` drops its fraction, as other whole numbers do.

**Test.** `a_whole_number_is_exact_or_an_error`.
