# `import rootline` changed the hash of `os._exit`

**Found by:** a tester of the clients, a model. Another judged the test of the first fix weaker than the one that it replaced.

**How it showed.** A `frozenset` or a cache that held the function no longer found it.

**Cause.** [The redirect](exit-around-a-late-import.md) changed the function's code and its `self`, which are what CPython hashes. The first fix rebuilt only plain sets and dicts.

**Fix.** Only the object's class changes, to a subclass whose `__call__` is the wrapper. CPython's specialised calls demand the exact class, so they come there too. That is one write in place of five, and the scan of the heap is gone.

**Not taken.** A new `vectorcall` alone needs a callback of `ctypes`, which cannot raise. A `self` whose address cancels the code's change cannot be allocated.

**Cost.** `type(os._exit) is types.BuiltinFunctionType` is false, though `isinstance` holds. C code that takes the pointer out of the function passes the wrapper by.

**Test.** `test_sets_and_dicts_still_find_the_functions_that_end_a_process` again demands equal hashes, now of all three functions. The tests of endings were run on Python 3.11, 3.13 and 3.14.
