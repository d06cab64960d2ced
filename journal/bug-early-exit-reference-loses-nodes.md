# An `os._exit` that was taken before the import loses nodes

**Found by:** an earlier tester of the clients' fixes, a model.

**How it showed.** A closure held `os._exit` from before `import rootline`. Calling it ended the process with 0 and without its nodes.

**Cause.** Only modules' names were wrapped.

**Fix.** The garbage collector names the other holders, and closures and default arguments get the wrapper too.

**Cost.** Two scans of the heap on import: one took 0.02 s with pandas loaded, and 0.1 s with ten million lists.

**Test.** `test_an_exit_that_a_function_took_before_the_import_saves`.

**On the way.** **Still open:** a reference in a running frame, as in `os._exit(work())` where `work` first imports the client. Python code cannot reach a
frame's stack, and `os._exit` runs no hook and raises no audit event. Only overwriting the C function's pointer would reach it, at the risk of a crash. Objects'
attributes and containers are left too: in a class a wrapper would become a method. `test_an_exit_that_was_looked_up_before_the_import_saves_or_fails` is
expected to fail.
