# The cache of paths failed calls

**Found by:** testers (models). Every suite had run with the cache off.

| how it showed | cause | fix | test |
|---|---|---|---|
| `tree.path` raised `ValueError` in threads | `__del__` closed a shared file while weak references still led to it | `weakref.finalize` closes it, after they are cleared | `test_a_file_is_not_offered_while_it_is_being_closed` |
| `ArrowInvalid` for a path of 2 GiB | It was encoded before its size was compared, and outside any `try` | The size comes first, and a failure only means that it is not kept | `test_a_path_that_is_too_large_is_not_encoded` and its neighbour |
| An unreadable held path failed an unrelated query | The server passed on any retryable error of a held leaf | It ignores that tag, unless the error is an overload | the script `cached_path_fails_an_unrelated_query` |
| Nothing was kept on NFS | An exclusive lock needs a file that is open for writing | Both clients open it so | the script `cache_of_paths_keeps_nothing_on_nfs` |

The suites of Python, the Rust client and the command line now run with the cache on. Only the tests that count a client's offers turn it off, since those depend on how long a write has taken.

**Suspicion.** A held leaf whose read hangs, and does not fail, still delays the query that offers it.
