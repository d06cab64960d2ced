# The C header wrote a node into the program's own socket

**Found by** a tester, which is a model.

**How it showed.** A worker recorded a node, called `closefrom(3)` and opened a socket. Its next node went to that socket's peer, and the call returned 0.

**Cause.** The header checked its descriptor only after a fork or a failure.

**Fix.** Each call compares the descriptor's device and inode, and connects anew if they differ. That costs one `fstat`, which [the decision](../agent-evidence.md#what-it-costs) has measured.

**Test.** `the_header_keeps_any_bytes_and_outlives_forks_and_restarts`.
