# A failed repair's late void cuts a log whose lost slot has been put back (open)

- **Found by** a tester of the operator's tools.
- **Shows as** `corrupt` for a node that was acknowledged after `verify` said sound. `verify --repair` has exited with 75, the operator has put the lost slot back instead, and a write of the repair then lands.
- **Cause.** The void is conditional on the later slot's bytes alone, which are the same once that slot is in the log again.
- **Remedy.** No bytes are lost. The repair has copied the slot to `trees/ID/strays/` first, and that copy can be put back over the void.
- **Considered, and not built.** No condition on that key can help, since its ETag need not change. The repair could write a fence into the gap with `If-None-Match`, in the place of its voids: that fails once the slot is back.
  But a later slot that is two takeovers ahead would still look like a hole, and the repair's tests would all have to be replaced. There was no time to test that.
- **Test.** `stored/late_void_breaks_a_log_that_was_put_back`, which is expected to fail.
