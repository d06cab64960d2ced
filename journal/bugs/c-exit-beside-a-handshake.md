# C's `exit` crashed beside a TLS handshake

**Found by:** a tester of the clients, a model.

**How it showed.** With TLS, a program whose threads were opening connections died of SIGSEGV at C's `exit`, in over half of its runs.

**Cause.** A whole `connect` counted as a rest, so the exit went on and freed OpenSSL's tables while that thread computed in them. Reads, which decrypt, had the same mistake.

**Fix.** Handshakes and reads of TLS run in steps that do not block. The thread rests only between them, while it peeks at the socket.

**Cost.** Two more system calls for each read with TLS, and more where it has to wait.

**Tests.** `test_a_thread_rests_only_while_it_is_outside_openssl`, and the script `c_exit_during_a_handshake_crashes`, by hand.
