# A failed export ends cleanly in Python

**Found by:** the tester of the clients, a model.

**How it showed.** A reader that had raised was read again, and ended with 0 of 8,000 nodes.

**Cause.** A generator that has raised reads as ended, so the check of the total was never reached.

**Fix.** After the generator comes a check that raises `BadRequest` unless the export was whole. Going on after the error was rejected: `read_all` has dropped
what it had read, so a second one would return a part.

**Cost.** The caller starts a new export.

**Test.** `test_an_export_that_has_failed_never_ends_cleanly` in `python/tests/test_exact_answers.py`; the script `export_reader_ends_quietly`.
