# A refused writer is never freed

**Found by:** the tester of the Python client's fixes, a model.

**How it showed.** 40 refused jobs left 40 threads and their callers' variables.

**Cause.** The writer raised the very error that it kept, whose traceback then held the caller and so the writer.

**Fix.** Every call and future raises a copy.

**Cost.** Two calls raise equal errors, not the same object.

**Test.** `test_a_refused_writer_is_freed`; the script `refused_writer_is_never_freed`.
