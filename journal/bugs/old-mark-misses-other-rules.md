# A `fixed` of 0.8.0 missed a later `keep` rule, and a removed rule

**Found by:** a developer of triage, a model, as a suspicion. All three cases showed with a build of 0.8.0.

**How it showed.** The bug came back after the upgrade, and the gate passed it. The script also showed that a `fixed` which was made after a `mask` lost its status, if the upgrade renamed the bug.

**Cause.** 0.8.0 stored only a mark's signature and the last list of rules. The lost status came from the test for doubt, which was written for new marks, and took the longest list for the doubtful one.

**Fix.** Such a mark now gets every beginning of the list. Heirs that need one without a `keep` rule are guesses: they show a return, give no status, and yield to the bug's own mark from 0.8.0.
A removed rule is gone for good, but the mark has the time of its last crash. If no known rules give it a crash in its own tree, the bugs whose last crash has that time are guesses too.

**Not taken.** A field in the reply for marks that cannot be followed. Every client's gate would have to learn it, and the time names the bug itself.

**Cost.** A guess can be a false return, until that bug is marked. In a project that had rules under 0.8.0, a question also reads the trees of its old `fixed` marks.

**What was left,** until [the gate learned to doubt](gate-passes-in-doubt.md). A mark by a removed rule stays without effect, as it was in 0.8.0, if its tree is dropped or lacks the bug, or if the removal has joined it with later crashes. Of a bug that the removal has split, only the last part is found. Nothing stored tells a mark without crashes from one whose fix has held.

**Test.** The script `mark_of_0_8_0_misses_its_other_rules`.

**The fix caused a bug,** which a tester, a model, found: `mark_of_0_8_0_on_another_kind_fails_the_gate`. A mark on a `timeout` seemed to have no crash. The tree's rarest kinds are now tried too, up to 10,000 events.
It also let such a mark's damaged tree fail every gate (`damaged_tree_of_an_old_mark_fails_every_gate`). That tree now counts as dropped.
