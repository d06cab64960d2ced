# The stand-in answered a full disk with 500

**Found by** a tester, a model, with `full_disk_under_the_stand_in_refuses_every_drop`, on a small tmpfs.

**Cause.** Every error of the disk became `InternalError`, so the nodes took it for an outage, and no drop made room.

**Fix.** No space and no quota are 507. The same tester saw MinIO answer large writes to a full disk with 400 or 500. That is not mended, and whether its small writes get 507 there was not tried.

**Test.** `a_full_disk_is_told_from_a_failed_one` in the stand-in.
