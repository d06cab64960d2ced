# A depth from NumPy makes `path` reject every reply

**Found by:** the tester of the clients, a model.

**How it showed.** With `to_depth` from a frame and `last=200`, the client retried a right reply until `retry_for`.

**Cause.** Its check computed in the caller's `uint32`, which wraps around.

**Fix.** Depths, `last` and a search's `limit` become Python's integers before any sum.

**Cost.** None.

**Test.** `test_depths_and_limits_may_come_from_numpy_and_arrow`; the script `numpy_depth_never_answers`.
