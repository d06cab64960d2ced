# A node that must stop while it drains exits with 0

**Found by:** the tester of the operator's tools, from a lead of the review, a model.

**How it showed.** A node with `--drain` got SIGTERM, found that its store had lost writes, and exited as after a clean stop.

**Cause.** The cause for stopping was watched only until the first signal.

**Fix.** A drain ends at once with that cause, and the node exits with 1.

**Cost.** None.

**Test.** The script `lost_store_during_drain_exits_with_0`.
