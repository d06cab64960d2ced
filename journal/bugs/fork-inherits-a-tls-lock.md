# A forked child hangs in its first TLS handshake

**Found by:** a developer of the clients, a model, from the list of what was not tested.

**How it showed.** With 12 threads connecting, 2 of 656 children hung on Python 3.11, and 2 of 120 on 3.14.

**Cause.** Another thread held a lock of OpenSSL or of the `ssl` module at the fork.

**Fix.** A fork waits for the connections that are being set up, and new ones wait for the fork (`forks.py`). None of 4,500 children has hung since.

**Cost.** A fork may wait 2 s while a node is silent. A setup that is older is not waited for, nor is the program's own use of OpenSSL.

**Tests.** `test_a_fork_waits_for_a_handshake_and_a_handshake_for_a_fork`.
