# A young partition that had lost its folder read as empty

**Found by.** A tester of the log, a model.

**How it showed.** With its manifest and its receipt deleted before the first merge, a tree of 600 nodes answered as empty, and `verify` called it sound.

**Cause.** Nothing outside the folder showed that the partition had been written. The collector would then have deleted its slots.

**Fix.** A partition's first commit also creates `trees/ID/ends/P`. Readers of an unwritten partition read that key already, so it costs one write for each partition and no read.

**What is left.** `log/minio_drive_outage_answers_with_a_shorter_tree`, where MinIO neither gives nor lists any object of that time, this one included. Only the descriptor would show that. It was not tried: up to 512 first commits would then contend for one key. It [was done later](vanished-partition-reads-as-empty.md).

**Tests.** `shared_logs::a_young_partition_that_has_lost_its_folder_is_not_empty`.
