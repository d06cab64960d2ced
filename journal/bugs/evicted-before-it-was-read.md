# A full node dropped a first request that had already come

- **Found by** `uploads_and_idle_connections_together_leave_room_for_healthz`, which failed once on a machine with twice as many busy threads as cores: of 100 uploads, not all were admitted or refused.
- **Cause,** by reading. A full node may close a connection that is 100 ms old. If its task had not run by then, the task saw the order to close before the request, and the client got no reply.
- **Fix.** On a new connection, a request that has come goes first. Later ones do not, or a client that always has another could never be closed.
- **Not shown:** that this was the cause of that one failure, which did not repeat.
- **Test.** `a_first_request_that_has_come_is_answered_although_its_connection_is_evicted`.
