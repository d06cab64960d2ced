# A caught interrupt locks the Python client

**Found by:** the tester of the clients, a model.

**How it showed.** After some hundreds of caught `KeyboardInterrupt`s, every call hung.

**Cause.** An exception just after urllib3's queue had taken its lock left that held.

**Fix.** Idle connections lie in a `deque`, with no lock. Only the thread that took a connection can give it back, and only once: an interrupt could make
urllib3 do so twice. The hints' lock is gone too, and a `Durable` no longer takes its base class's.

**Cost.** A race may prove a hint twice.

**Test.** `test_an_interrupted_query_leaves_the_client_sound`; the script `interrupt_locks_the_client`.
