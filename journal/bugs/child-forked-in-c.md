# A child that C has forked fails or hangs in `exit`

**Found by:** a tester of the clients, a model.

**How it showed.** Children that ran no Python ended with 1 and reported a loss, or never ended.

**Cause.** They inherited the hook for C's `exit`, which takes Python's lock.

**Fix.** The hook [lies in a page that a fork clears](../python-at-the-exit-of-c.md). A child that does run Python forgets its parent by the process id.

**Cost.** It needs Linux 4.14.

**Tests.** `test_a_child_that_c_forks_ends_without_python`. The scripts are `child_forked_in_c_fails` and `child_forked_in_c_hangs`.
