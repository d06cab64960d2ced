# A firewall that forgets connections holds forwarded appends for 28 s (open)

- **Found by** the core tester, a model.
- **Shows as** a forwarded append that waits out its deadline, and then gets a retryable error, for each kept connection that has silently died.
- **Cause.** The probe that looks for a broken link has a connection of its own. A new one works, so the call is taken for slow.
- **Not fixed,** and no change was built. TCP's keep-alive does not run while data is unacknowledged. `TCP_USER_TIMEOUT` also ends a connection whose receiver is only slow to read, as on a narrow link or under overload, and the batch would be sent again and again.
- **Test,** expected to fail: the script `forgotten_connections_hold_appends`.
