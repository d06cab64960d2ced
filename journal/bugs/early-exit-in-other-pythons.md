# An early `_exit` loses nodes without the global lock, and the import fails without `ctypes`

**Found by:** the tester of the clients' fixes, a model.

**How it showed.** On a free-threaded Python, `from os import _exit` before `import rootline` lost nodes with status 0, which 0.5.0 saved. Without `_ctypes`, `import rootline` raised.

**Cause.** [The new wrapper](early-exit-reference-loses-nodes.md) declined where there is no global lock, and needed `ctypes` to be imported at all.

**Fix.** Function objects have the same layout without the lock, so it is used there too. Where it cannot be, the function is replaced in modules' names, closures and default arguments, as in 0.5.0.

**Cost.** Without the lock, a thread that calls `_exit` or `exec*` in the nanoseconds of the change could see half of it. Without `ctypes`, the import scans the heap six times.

**Still open:** without `ctypes`, `os._exit(work())` loses nodes if `work` first imports the client. The function is then already on the interpreter's stack, which Python code cannot change. It raises no audit
event and runs no exit hook. Only a profile function would see the call, and that slows the whole program and has one slot. For the same reasons no one mechanism can replace both: the fallback misses this case, and
changing the object needs `ctypes`.

**Tests.** The script `early_exit_without_the_global_lock_loses_nodes`, `test_an_exit_that_was_imported_earlier_saves_in_a_python_without_ctypes` and
`test_an_exit_that_a_function_took_earlier_saves_in_a_python_without_ctypes`.
`test_an_exit_that_was_looked_up_earlier_saves_or_fails_without_ctypes` is expected to fail.

**Later.** `redirect.py` and `references.py` have since [been removed](../python-as-a-guest.md#os_exit-and-osexec), with their tests.
