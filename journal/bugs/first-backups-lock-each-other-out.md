# The first backups of a tree and its restored copy locked each other out

- **Found in** the project's own journal, as [the rest of another fix](overlapping-backups-lock-each-other-out.md).
- **Showed as** exit code 1 for every later backup of either to that prefix.
- **Cause.** Runs are decided by writing the last snapshot again, and an empty prefix has none. So the loser committed its records of copies.
- **Fix.** A first run writes a record with no snapshot in it, which reads as no backup.
- **Cost.** One more write. If that run dies before its commit, 0.5.0 and 0.5.1 call the record damaged, and change nothing, until a newer program has finished a backup there.
- **Test.** The script `first_backups_lock_each_other_out`.
