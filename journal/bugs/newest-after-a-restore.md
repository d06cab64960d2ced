# `newest` is wrong after a restore from a cluster whose time was ahead

- **Found in** the project's own journal, as what [the cluster's time](newest-around-a-step-of-the-clock.md) rests on.
- **Shows as** counts that name a restored node as the newest, after a later one was acknowledged. It lasts as long as the old cluster was ahead.
- **Cause.** `newest` goes by the slots' stamps, which a restore keeps.
- **Rejected on paper.** Moving the new cluster's time up makes `newest_ms` wrong in all its other trees, for a thousand times the difference. Stamping no earlier than the last restored stamp
  gives all new slots one time, and so misorders partitions. Files cannot be stamped anew without rewriting them all. An offset for each tree would do, but needs a new format, and every lag is a stamp's age.
- **Fix.** A restore notes in the descriptor where each log ends, and `newest` goes first by how many such ends lie before a slot. It costs no request, and backups carry the notes.
- **Cost.** It adds to the end of a stored record, which makes format 7. Earlier releases pass the notes over, and drop them when they write the descriptor, which brings the bug back for that tree.
- **With no new record,** only the fences could show where a restore was, and each count would have to list them all.
- **Test.** `the_newest_crash_is_later_than_all_that_were_restored`, through two restores in a row; the script `newest_is_wrong_after_a_restore_from_a_later_time`.
