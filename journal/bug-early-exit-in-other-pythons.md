# An early `_exit` loses nodes without the global lock, and the import fails without `ctypes`

**Found by:** the tester of the clients' fixes, a model.

**How it showed.** On a free-threaded Python, `from os import _exit` before `import rootline` lost nodes with status 0, which 0.5.0 saved. Without `_ctypes`, `import rootline` raised.

**Cause.** [The new wrapper](bug-early-exit-reference-loses-nodes.md) declined where there is no global lock, and needed `ctypes` to be imported at all.

**Fix.** Function objects have the same layout without the lock, so it is used there too. Where it cannot be, every module's name for the function is replaced.

**Cost.** Without the lock, a thread that calls `_exit` or `exec*` in the nanoseconds of the change could see half of it. **Still open:** without `ctypes`, a reference outside a module's names
is missed. 0.5.0 also reached closures and default arguments there, by two scans of the heap; that second mechanism was not brought back.

**Tests.** The script `early_exit_without_the_global_lock_loses_nodes`, and `test_an_exit_that_was_imported_earlier_saves_in_a_python_without_ctypes`.
`test_an_exit_that_was_looked_up_earlier_saves_or_fails_without_ctypes` is expected to fail.
