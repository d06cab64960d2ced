# A backup exited with 0 and could not be restored

**Found by** a tester, a model, with `backup_of_an_uneven_tree_rereads_too_little`: a run over 38 MiB passed a rotten file. The wider case was known from reading.

**Cause.** By default a run read back only a 32nd of its old files. Its least 64 MiB were also divided evenly among the partitions, however little they held.

**Fix.** A run reads everything again. `--quick` is the old check, divides its least bytes by what each partition stores, and prints what it left unread. `--read-all` is still accepted.

**Cost.** About two hours a run for 30 billion nodes, by estimate, as in 0.9.0.

**Test.** `backup_checks::a_quick_backup_reads_its_least_bytes_wherever_they_lie_and_says_what_it_has_left`.
