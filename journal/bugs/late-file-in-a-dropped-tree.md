# A job's last file stayed in a dropped tree

- **Found by** a sweep of the simulation: seed 70115752 at 3335716. Later commits give that seed another history.
- **Showed as** garbage at the end of the run. No answer depends on the file.
- **Cause,** from its trace. A merge's upload landed 6 ms after the last listing of its dropped partition, and the descriptor then forgot the incarnation. The compact node meant to empty it again
  7 s later, but only its memory said so, and it was killed first. The levels' builders did the same. And nothing looked for a first record of a log's end that landed late.
- **Fix.** A job that ends in a dropped tree lists the incarnation as retired again. That alone, which was the first plan, leaves the seed's own race: the entry is still there, and is then forgotten.
  So a second entry is added, and a collection forgets only one. An owner whose last write may have created the record of the end looks at the manifest, and nudges if that is closed.
- **Cost.** A further pass over a dropped partition that had a job, and one read after a log's first record.
- **Left.** A writer that is killed with its write on the way tells nobody.
- **Tests.** `a_merges_late_file_is_collected_although_its_node_is_killed`, `a_late_record_of_a_logs_end_is_collected`.
