# A compact batch lost the high bits of a long number

**Found by:** a tester of tokens, the HTTP API and the page, a model.

**How it showed.** The time 2^63+2^62 was saved as 2^62, and the parent 2^64+id as id, both with a 200 (`compact_batch_trims_long_numbers`).

**Cause.** `take_bytewise` shifted the tenth byte out of the word.

**Fix.** A tenth byte above 1 is refused.

**Cost.** None.

**Test.** `a_number_past_64_bits_is_refused`. The test of unusual spellings had used such a number as its example, and now pads one with a zero.
