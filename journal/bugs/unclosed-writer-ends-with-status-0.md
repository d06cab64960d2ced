# An unclosed writer loses nodes with status 0

**Found by:** the project's own journal.

**How it showed.** With `from os import _exit` above `import rootline`, nothing was saved. In a pool the loss was printed, but the program's status was 0.

**Cause.** Only the name in `os` was wrapped, and a worker had no way to tell its parent.

**Fix.** The import wraps the function in every loaded module's names. A worker that loses nodes leaves an empty file in a temporary folder, which is named by a
hash of `multiprocessing`'s key; the first process looks there after its workers have ended, and fails. A pipe would not reach a spawned worker, and a variable
in the environment would reach unrelated programs.

**Cost.** A program fails for any worker's loss, even one whose status it has read. Later fixes reach [any earlier reference](early-exit-reference-loses-nodes.md)
to `_exit`, and [a first process that never imports the client](pool-owner-without-the-client.md). Where no temporary folder can be written, the loss is only printed.

**Test.** `test_an_exit_that_was_imported_earlier_saves_too` and `test_a_workers_loss_fails_the_program`; the script `unclosed_writer_ends_with_status_0`.
