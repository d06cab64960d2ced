# A chip drops the line end from a search

**Found by:** a tester who used the page as an engineer would, a model.

**How it showed.** With `contains=a%0Ab`, a press on a chip searched for "ab".

**Cause.** An input of one line drops line ends, and the filter was read back from it.

**Fix.** The boxes for the text, the key and the earlier event show `␊` and `␍`, and read them back.

**Cost.** None.

**Test.** `test_a_line_end_stays_in_the_text_that_is_sought`.
