# A worker forked just after the first append saves nothing

**Found by:** the tester of the clients, a model.

**How it showed.** Each wait in the child ended with "no reply yet".

**Cause.** pyarrow's first conversion imports pandas. That ran on a sender, and the fork inherited its locks held.

**Fix.** `import rootline` makes that first conversion, which also covers queries on other threads.

**Cost.** The import takes as much longer as importing pandas does, where that is installed. The first append or query paid it before.

**Test.** `test_a_writers_threads_import_nothing_that_a_fork_could_inherit_half_done`; the script `fork_after_first_append_cannot_write`.
