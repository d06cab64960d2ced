# The guide's fuzzer made a bug of each crash

**Found by** testers of the gate, which were models.

**How it showed.** Sixty crashes of one bug were listed one by one.

**Cause.** The example recorded `repr(error)`, which holds the input, and no literal of bytes was masked.

**Fix.** A literal of bytes with an escape is masked, and the example records the traceback.

**Wrong guesses.** None.

**Cost.** Python's decoder has a few messages, and each is still a bug.

**Tests.** `pairs/input_splits_a_bug.txt`.
