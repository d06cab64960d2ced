# A swap that a failover overtook published files that the copy lacked

- **Found by** a model, in 1 of 120 simulated failovers by up to 0.3 s. The promises had excepted it, with no test.
- **Showed as** a manifest that named a missing file, so the tree was `corrupt`. By the code, the slots that held those nodes were then collected after `--replica-lag`.
- **Cause.** [The look for a job's files](job-publishes-lost-files.md) came before the swap, and a copy that had the claim had the very version that the swap replaced.
- **Fix**, in `jobs/worker.rs`. When a partition's job has ended, a swap gives its claim a new token, the seal. The look follows, and the job is published only under that token.
  A seal that landed before the failover is younger than the uploads, and one that landed in the copy is older than the look. Each request carries a seal of its own, so a slow twin or a repeat cannot land in both.
  Only a claim's holder matches its token, so earlier releases take no notice.
- **What failed.** A swap that only skipped a job's number: if other nodes went on in the copy, the refused swap found a later version and [trusted its earlier look](slow-look-starves-a-job.md).
  Flipping one bit of the token left the slow twin.
- **Not taken.** Dropping the look's repeats, which the seal seems to make needless. Of several stores, the one with the files may go back alone.
- **Cost.** One more read and write of the manifest whenever jobs end, and their two rounds. Where a name takes one write a second, a job is published 1.1 s later.
- **Left.** Jobs that nodes of 0.6.0 or earlier run. And the seal shows nothing of a file in another store than its manifest.
- **Tests.** `a_swap_that_a_restore_overtakes_publishes_no_file_that_the_copy_lacks`, the stories in `publishing.rs`, and the script `overtaken_swap_publishes_lost_files`.
