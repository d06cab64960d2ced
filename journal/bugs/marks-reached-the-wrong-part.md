# Marks reached the wrong part of a split bug

**Found by:** a tester of the fixes to triage, a model.

**How it showed.** A mark on the part that kept the old signature overwrote its sibling's `fixed` (`mark_on_one_part_overwrites_the_other`). That part was `known` though nobody had seen it (`known_goes_to_a_part_never_seen`). A withdrawn mark came back with the next rule (`withdrawn_mark_returns_with_a_rule`). A joined bug had no status in a tree with only its other crashes (`joined_bug_loses_its_mark`).

**Cause.** We had assumed that equal signatures mean the same crashes under any rules. A `keep` rule that matches only some of a bug's crashes disproves that. And a mark did not know which marks its bug had inherited.

**Fix.** Renamings are recorded for each naming, and a mark follows only its own. A mark stores the signatures whose marks it replaces. After a new `keep` rule, the marked tree is asked about an unchanged signature too. We had ruled out asking it after a rule that joins, for its cost, and now do.

**Cost.** Marking reads the tree's bugs if any mark was made under other rules. After a rule that joins, a question also reads the bugs of each tree that was marked before it.

**Test.** The four scripts.
