# A partition whose objects had all vanished read as empty

**Found by.** A tester of the log, a model.

**How it showed.** One of MinIO's four drives was away during a partition's first appends, and two others later. Counts gave 0 of 6 with a 200.

**Cause.** All that showed the partition to be written was created in that period. I tried what MinIO then does with three kinds of key:

| written | no versioning | versioning |
|---|---|---|
| before | given | given |
| before, and replaced in the period | denied, and after 16 s no longer listed | **the old version is given** |
| in the period | denied, and then no longer listed | the same |

**Fix.** After a young partition's first commit, its owner notes it in the descriptor. That either vanishes too, which `used-names/` shows, or says that a manifest must be there.

**Cost.** Two writes of the descriptor for each new partition, which a node's partitions share, and a read of it to prove one empty. No append waits for them, since 512 owners could contend for a key that takes one write a second. So an owner that is killed at once leaves the note to the next.

**What failed.** With one write, the note landed in an older copy and made it `corrupt`. It now replaces only a version that is younger than the commit. The note also made sweeps hurry to every new tree as if it had been closed, so `used-names/` is renewed after it. A mere rewrite of the descriptor would pass the script, but any later one would undo it.

**What no fix can do.** With versioning, MinIO then serves exactly the store of an earlier moment. So it does for a tree that was created in the period. A node that starts on that has nothing to tell it from a store in which the appends never happened.

**Tests.** `shared_logs::a_partition_that_has_lost_all_its_objects_is_not_empty`; the script `log/minio_drive_outage_answers_with_a_shorter_tree`.
