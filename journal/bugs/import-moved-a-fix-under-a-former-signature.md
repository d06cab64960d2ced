# An import moved the time of a fix that had a former signature

**Found** by a model that tested [the time of a fix](marks-through-copies-took-wrong-times.md) on real processes.

**How it showed.** A fixed bug returned four lines further down, and so with a new signature. It was marked as fixed by that signature, through a foreign import that lacked it. The gate then passed the return.

**Cause.** A tree that lacks the bug gives the mark no text, so the earlier fix was not found. The import gave the fix its "first" time, and the new mark overruled the old one.

**The fix.** The mark now records that its time is foreign, by the stand-in `FOREIGN_TIME` among the signatures that it replaces. The verdict has the crashes, and so knows that both marks are on one bug. There such a mark overrules no earlier fix that it has not named. A mark through a copy carries the stand-in on, and one through a campaign removes it.

**Other options.** Taking the earliest of all fixes that might be this bug's would cause false returns in plainer use. Going by whether a mark has its own signature among those that it replaces needs no stand-in. But a mark through a copy takes the place of the campaign's, and the oldest fix would then count again.

**Cost.** One byte in such a mark. No layout changes. Marks that are already stored keep their effect.

**Still open.** A mark through an imported edge list moves the time, since nothing tells an old list from a new one. Counting all as foreign would leave a second fix of a bug without a time. A fingerprint of each imported file would catch only a file that is imported twice unchanged, and was not built.

**Test.** `renamed_bugs::a_mark_by_a_new_signature_through_an_import_that_lacks_the_bug_hides_no_return`. The script passes on real processes, and was deleted.
