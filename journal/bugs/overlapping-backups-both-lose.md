# Two overlapping backups both exited with 75

- **Found in** the project's own journal, as the cost of [another fix](overlapping-backups-lock-each-other-out.md). The manual had been weakened to allow it.
- **Showed as** no new snapshot, when one run stalled before it committed the records of copies.
- **Cause.** The second run had stopped the first at the tree's record, and the first then stopped it at the records'.
- **Fix.** A run that was stopped pauses, and tries again unless the tree has a new snapshot. What it has copied is kept.
- **Rejected on paper.** Raising the records' version too only moves the race: each of two runs can still win one of two objects.
- **Cost.** A loser exits about 2 s later. A second try reads the snapshot back again, and reports only the files that it has copied itself. Six such stalls in a row still stop both.
- **Test.** The script `overlapping_backups_both_lose`.
