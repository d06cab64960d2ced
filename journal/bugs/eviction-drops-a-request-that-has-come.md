# A full node closed a new connection whose request had come

- **Found by** a developer, a model, who read the eviction while tracing [two tests that had failed once](../chance-failures.md). It caused neither, and was not seen on real processes.
- **Showed as** a close with no reply, if the connection's task first ran after the connection had been chosen for eviction. That takes a full node and a wait of 0.1 s for a CPU.
- **Cause.** The node meant to serve a first request that had come, and asked Tokio whether there was one. Tokio tries no read on a new socket until its reactor has reported it readable. The old test used a pipe in memory, which has no such state.
- **Fix.** Until that first report, a read asks the kernel.
- **Cost.** One more system call for a new connection.
- **Test.** `a_first_request_that_has_come_is_answered_although_its_connection_is_evicted`, now on a real socket.
