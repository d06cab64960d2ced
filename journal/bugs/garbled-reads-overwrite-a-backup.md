# Reads that were garbled alike each time let a backup overwrite the committed one

- **Found in** the project's own journal, [on paper](drop-under-bad-reads.md).
- **Showed as** a backup that had exited with 0 and could not be restored, after a run of the tree's restored copy had lost the race for the same prefix.
- **Cause.** A slot or a stream's name that read as damaged was replaced at once. If only the reads were bad, that put one history's slot in the place of the other's.
- **Fix.** Such a copy is displaced, like one whose key is taken, and takes its place after the commit. The check of the snapshot reads displaced copies, which it used to pass over.
- **Cost.** To mend a slot or a name takes one more write.
- **Left.** [Data files](backup-overwrites-a-damaged-file.md) were dealt with later.
  In a restore, a manifest or a claim that is garbled alike each time costs the tokens, and no node.
- **Test.** The script `garbled_reads_overwrite_a_backup`.
