# An `os._exit` that was taken before the import loses nodes

**Found by:** an earlier tester of the clients' fixes, a model.

**How it showed.** A closure held `os._exit` from before `import rootline`, or the call was `os._exit(work())`, where `work` first imports the client. The process ended
with 0 and without its nodes.

**Cause.** Only names were wrapped, and the function has no hook and raises no audit event.

**Fix.** `redirect.py` changes the function object itself, so it does not matter who holds it. Its C code becomes `PyObject_Vectorcall`, and its `self` a callable module
that holds the wrapper. No callback of `ctypes` is involved, so exceptions pass as usual. The same goes for `execv` and `execve`.

**Cost.** It leans on the layout of CPython's function objects, which is checked first, and was tried on 3.11 and 3.14. Where the check fails, or `ctypes` is missing,
[only names, closures and default arguments](early-exit-in-other-pythons.md) are wrapped. The function's hash changes, so a set that held it before the import no longer finds it; `os.supports_fd` is mended.

**Tests.** `test_an_exit_that_was_looked_up_before_the_import_saves` and `test_the_functions_that_end_a_process_are_otherwise_as_they_were`.

**On the way.** The first fix asked the garbage collector for the holders, and reached closures and default arguments, but no running frame, container or attribute. A profile
function would see the call, but slows the whole program and has only one slot. With a plain function as `self`, `os._exit` would no longer be pickled by its name.

**Later.** `redirect.py` and `references.py` have since [been removed](../python-as-a-guest.md#os_exit-and-osexec), with their tests.
