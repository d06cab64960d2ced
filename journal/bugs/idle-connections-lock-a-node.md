# Idle connections locked a full node

**Found by:** the tester of the door, a model.

**How it showed.** Beside 50 long uploads and 700 idle connections, with 1,024 files, `/healthz` took 26 s.

**Cause.** The oldest connections were counted as closed when they were asked to close, although a long transfer goes on. And nothing was evicted while the node waited for a place. Nothing kept clients from making every connection busy, either.

**Fix.** Only idle connections count as room that is made, and eviction repeats while the node waits. Clients' requests, forwarded ones too, draw on a pool that leaves an eighth of the connections idle.

**Cost.** One caller may keep 73% of the connections busy, and gets 429 beyond that, where it used to wait to be accepted.

**Test.** `uploads_and_idle_connections_together_leave_room_for_healthz`; the script `idle_connections_lock_a_node`.
