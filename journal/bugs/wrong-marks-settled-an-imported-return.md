# The wrong marks settled an imported return

**Found** by a model that tested the [new time of a fix](idle-agent-or-copy-moves-the-time-of-a-fix.md) on real processes.

**How it showed.** A fixed bug had returned in a foreign import, and the gate passed it. In one case another bug had been marked through that tree, and a rule had then joined the two. In the other, a mistaken mark through the import had been corrected by one through the right campaign.

**Cause.** A mark through a foreign import keeps the time of the fix, and settles that tree alone. `is_settled` took any such mark that the bug had inherited, and let only a later mark with an earlier time undo it. A correction has the same time.

**Fix.** `is_settled` has moved to `verdict.rs`, and asks of each broken fix whether a mark through this tree overrules it. A mark that takes its time from a run now lists its own signature in `replaces`, which ends the earlier settlements. One that only keeps the time ends none, so several imports can be settled in turn.

**Other options.** The order of the marks' trees cannot tell a correction from a mark through a second import, since a mark removes the earlier one of its tree. A new field would change the record's layout.

**Cost.** A few bytes in such a mark, and no request. After a new mark through a campaign, or a rule that may join bugs, a settled tree can show its return again until it is marked again.

**Tests.** `gate::only_a_mark_on_the_returned_bug_settles_a_foreign_import` and `gate::a_mark_through_a_campaign_undoes_those_through_foreign_imports`.
