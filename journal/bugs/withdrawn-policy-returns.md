# A withdrawn policy returned by a late request or a late write

**Found.** A tester of retention, a model, delayed the first request of `retain --drop`, or its write to the store, until after a confirmed `--forever`. The tree was dropped.
Scripts: `retention/withdrawn_policy_returns_by_a_late_request`, `retention/withdrawn_policy_returns_by_a_late_store_write`.

**Cause.** A request named only the incarnation. A withdrawal that found no policy wrote nothing, so the late write's `If-Match` still held.

**Fix.** [Revisions](../revisions.md). Every change is written. Closes, prunings and drops had the same defect, and so had `retain --resume`, which read and then set. `GET /prune` now takes the incarnation too.

**Cost.** One more write for a call that changes nothing.

**Tests.** The stories in `late_changes`, Python's `test_a_call_that_another_overtakes_undoes_nothing`, and the first script.
