# A firewall that forgot connections held forwarded appends for 28 s

- **Found by** the core tester, a model.
- **Showed as** a forwarded append that waited out its deadline, and then got a retryable error, for each kept connection that had silently died.
- **Cause.** The probe that looks for a broken link has a connection of its own. A new one works, so the call was taken for slow.
- **Fix.** A kept connection must show within 3 s that it lives. A command of up to 64 KiB asks for `100 Continue`, which every release sends before it commits. A larger one follows an empty call.
  If nothing comes, the idle connections of that time are closed, and the command is sent once more.
- **What was rejected.** A limit on the wait for the reply: a slow commit or a slow link would have every batch sent twice. `100 Continue` for large batches too: an owner that refuses one would reset the connection, and its 429 be lost.
  `TCP_USER_TIMEOUT`: it also ends a connection whose receiver is only slow to read, and sees nothing behind a proxy.
- **Cost.** A small forwarded command costs its owner one more write, and a large one takes one more round trip. An owner that is paused for over 3 s may get a small command twice, as after any retry.
- **Later.** TCP keepalive ends any call between nodes after 9 s, if its connection is forgotten while it waits for the reply. The test drops packets with a socket filter.
- **What is left.** Keepalive does not run while sent bytes are unacknowledged. So a command that is forgotten during its upload, or is relayed on a line that has just been forgotten, still waits for 28 s.
  The clients' own connections have no keepalive.
- **Tests.** `a_forwarded_command_leaves_forgotten_lines_but_is_not_sent_twice_for_a_slow_commit`; the script `forgotten_connections_hold_appends`.
