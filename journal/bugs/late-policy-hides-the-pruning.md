# A later policy kept a withdrawal from reporting the pruning

**Found by** a tester of retention, a model: `retention/late_policy_hides_the_pruning`, which is also the test.

**How it showed.** A policy had pruned its tree. An operator lengthened it and then withdrew it, and both calls were confirmed.

**Cause.** A withdrawal looked only at the last change of the policy.

**Fix.** A setting that keeps what the spent policy has kept is recorded as that policy's expiry again, so the next withdrawal reports it. A policy that would remove more is a new one, and its withdrawal does stop it.

Refusing the setting itself would fail a script that sets one policy on all trees each night.
