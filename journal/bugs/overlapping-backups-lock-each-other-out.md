# Overlapping backups of a tree and its restored copy locked each other out

- **Found by** the tester of the fixes to backups and clients, a model.
- **Showed as** exit code 1 for every later backup of either to that prefix.
- **Cause.** [Records of copies are committed before their tree](records-of-copies-fall-behind.md), so the loser had committed its own before the swap that decided.
- **Fix.** Between copying the records and committing them, a run writes the tree's last snapshot again under a later version. That fails if another has committed, and fails all others that have begun.
  If two do so at the same moment, both have read the records' version before, and that swap decides.
- **Rejected on paper.** Letting the winner replace another history's records would delete what may be the only copy of them.
- **Cost.** One more write and about a second for a tree with records.
- **Left.** This let [first backups](first-backups-lock-each-other-out.md) through, and could [stop both runs](overlapping-backups-both-lose.md). A prefix that is locked already stays so. The cure is another prefix.
- **Test.** The script `overlapping_backups_lock_each_other_out`.
