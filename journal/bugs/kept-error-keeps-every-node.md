# A kept error keeps every later node

**Found by:** the tester of the Python client's fixes, a model.

**How it showed.** A program kept one exception out of `append`, and grew by 297 MiB for 300 MiB saved. It came with [the writer without
locks](../python-writer-without-locks.md).

**Cause.** A cut batch held the next one, and the traceback held a batch.

**Fix.** A sender unlinks the batch that it takes. A caller that meets an unlinked one starts again from the first unsent batch.

**Cost.** A kept error still holds the batches that its frames name.

**Test.** `test_a_kept_error_keeps_no_later_batch`; the script `kept_error_keeps_every_later_node`.
