# The page fails with many kinds of crash

**Found by:** a tester of the clients, a model.

**How it showed.** 100 chips pushed every group off the screen. With 1,500 kinds the page retried for ever.

**Cause.** The chips had no bound. The kinds passed the server's 32 KiB for a request's head, and its empty 431 read as a cut reply.

**Fix.** More than 16 chips scroll in three rows. Counts are asked in several requests. A search asks for every kind, and the page picks. A 414 or 431 is a
final error.

**Cost.** Past 18,000 bytes of kinds, a search reads all events, and following counts again after any append.

**Test.** The tests of a hundred and of 1,500 kinds in `test_web_kinds.py`, and `test_a_request_that_is_too_long_is_no_outage`.
