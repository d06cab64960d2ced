# Coordinator that cannot write keeps its place (open)

- **Found by** a tester of the fixes, a model.
- **Shows as.** A coordinator that reads the roster but cannot write it is not replaced while its small test of the store passes, so no new node gets a seat.
- **Cause,** as its finder read it. Only reads of the roster are compared.
- **Tried.** Nothing yet.
- **Test.** The script `coordinator_that_cannot_write_keeps_its_place` is expected to fail.
