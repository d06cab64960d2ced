# A forked child failed when it left its parent's `with` block

**Found by:** a tester of the clients, a model.

**How it showed.** A child that was forked inside `with tree.writer()` and called `sys.exit(0)` ended with a traceback and status 1.

**Cause.** `Writer.__exit__` closed the parent's writer, which a child may not use, and that error replaced the exit.

**Fix.** It leaves an inherited writer alone, as every other ending does. An explicit `close` or `append` in the child is still refused.

**Tests.** The script `child_that_leaves_a_with_block_fails`, and `test_a_child_leaves_its_parents_with_block_with_its_own_status`.
