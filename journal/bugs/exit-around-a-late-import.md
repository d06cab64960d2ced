# `os._exit(work())` loses nodes with status 0

**Found by:** a tester of the clients, a model.

**How it showed.** If `work` first imported the client, 500 of 500 nodes were lost without a word. 0.7.0 saved them.

**Cause.** 0.8.0 [wrapped only names](../python-as-a-guest.md), and Python looks the function up before it evaluates the argument.

**Fix.** [`redirect.py` and `references.py`](early-exit-reference-loses-nodes.md) are back.

**Cost.** The import again changes three function objects of the interpreter. Without `ctypes` this case stays open.

**Tests.** `test_notes.py` and `test_known_issues.py` are back as 0.7.0 had them. The test of what the import replaces now demands that it replaces no name. The script is `exit_around_a_late_import_loses_nodes`.

**Later: also without `ctypes`.** The import looks in its callers' bytecode for such a function that is loaded and not yet called. Only then it sets a profile function, which saves before the call.
That program runs more slowly, and one that has a profiler already is not helped. The tests are `test_an_exit_around_the_import_saves_in_a_python_without_ctypes` and `test_no_other_program_is_profiled_in_a_python_without_ctypes`.

**The hashes cannot stay,** I thought, [wrongly](import-changes-hashes.md). CPython hashes a built-in function by its code and its `self`, and its specialised calls go straight to those two. Changing only `vectorcall` would need a callback of `ctypes`, which cannot raise `execv`'s errors.
So the import now rebuilds the sets and dicts that hold these functions, in place of `os.supports_fd` alone. That takes one scan of the heap. The test is `test_sets_and_dicts_still_find_the_functions_that_end_a_process`.
