# A destructor at shutdown that read an export, or called `to_pandas`, hung the process

- **Found by** the tester of the fixes to backups and clients, a model.
- **Showed as** a program that never ended, on Python 3.11.
- **Cause.** With [the libraries put back](destructor-that-asks-loses-its-node.md), the call got as far as threads. Python ends each that asks for its lock so late, and the caller waited for it.
- **Fix.** So late, `as_finished` makes its calls in turn, and pyarrow converts a table to pandas on the caller's thread.
- **Cost.** It wraps `pyarrow.pandas_compat.table_to_dataframe`, which is not public, and only at shutdown. If the program has not loaded that module by then, `to_pandas` raises an `ImportError`.
- **Tests.** `test_a_destructor_at_shutdown_gets_its_answer`; the script `destructor_that_exports_hangs`.
