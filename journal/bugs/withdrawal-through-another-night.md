# A withdrawal through another night was undone with a rule

**Found by:** a tester of triage, a model.

**How it showed.** A rule joined a known bug with another, and the status was withdrawn through a night that had only the other. Once the rule was removed, the first was known again.

**Cause.** The list of bugs asks the marked tree which marks a joined bug has. The withdrawal asked only the named one.

**Fix.** It asks the marked trees too, for each `known` that later rules may have joined. A `fixed` is not sought so, since in doubt it should stay.

**Cost.** Such a withdrawal reads those trees' bugs.

**Test.** The script `withdrawal_through_another_night_is_undone`.
