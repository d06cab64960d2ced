# Forgotten idle connections fail a Python call

**Found by:** a tester of the owners, a model.

**How it showed.** A firewall had forgotten eight idle connections. The next call tried one after another, and failed after 30 s.

**Cause.** The pool kept them for ever, and a failure of one said nothing about the others.

**Fix.** A connection is dropped after 20 s of rest, as in the Rust client, or if another has failed since its last use.

**Cost.** New handshakes after a rest or a failure.

**Tests.** `test_forgotten_connections_cost_one_attempt_at_most`. The script is `forgotten_idle_connections_fail_python_calls`.
