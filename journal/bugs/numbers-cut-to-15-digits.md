# `import` took numbers that were cut to 15 digits for exact

- **Found by** the tester of the clients, a model.
- **Showed as** exit code 0, rounded microseconds, and two runs under one key, from files of SQLite and R.
- **Cause.** The rule assumed that R leaves out only zeros. It keeps 15 digits, and whole numbers below 2^53 have up to 16.
- **Fix.** A number in scientific notation that leaves digits out is refused from 10^15 on, and also with the six places of `%e`.
- **Cost.** An exact number that R happens to write so, such as `1e+15`, is refused too.
- **Test.** `a_float_is_whole_only_if_no_digit_was_lost`; the script `numbers_cut_to_15_digits_are_imported`.
- **A tester of the fixes** showed eight digits, as PostgreSQL writes a `real` (`floats_of_32_bits_pass_in_text`). Those are refused too.
- **The cost is larger than I thought.** PostgreSQL and pyarrow write exact microseconds that end in 0 just as R writes rounded ones, so nearly every such column of floats is refused. It has to be written as integers.
  I kept the fix, since the old bug was silent. Numbers with up to five digits, or with nine to fifteen below 10^15, still pass: R and pyarrow write exact ones so.
- **The next tester of the clients** showed five digits, as in `1.7724e+09`, with two siblings under the key `1.2346e+05` (`numbers_cut_to_5_digits_are_imported`). R writes that notation only where it is shorter than the integer,
  and pyarrow only from 10^10 on. So a smaller number with a fraction that leaves digits out and saves no room is refused. That also refuses an exact `1.5e+06` from `%g`.
- **Open in 0.7.0.** `%.12g` writes 1772360000123 as `1.77236000012e+12`, which is how pyarrow writes the exact 1772360000120. Refusing it would refuse nearly every float column of milliseconds from pyarrow, which 0.6.0 read rightly.
  The same holds for R's `1.2e+07`. Looking at the rest of the column would be one more guess, and I did not try it. `numbers_cut_to_12_digits_are_imported` is marked as open.

**Since then.** The doubt is [refused](../refusing-the-doubt.md), and a test in `crates/cli/tests/e2e` has replaced the open script.
