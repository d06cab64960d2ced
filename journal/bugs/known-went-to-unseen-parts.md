# `known` went to parts that nobody had seen

**Found by** testers of the gate, which were models.

**How it showed.** A bug was known for HTTP 429, its tree was dropped, and a rule then told the codes apart. HTTP 500 got `known`, and passed the gate.

**Cause.** Where no tree showed the marked crashes, `known` went to all parts.

**Fix.** It goes only to a bug that cannot be a part: one that the rules have not split, and whose text a release has only reworded.

**Wrong guesses.** That a release's parts can be told from the look of their texts.

**Cost.** After such a split, the parts must be marked again.

**Tests.** `known_goes_to_no_part_of_a_bug_if_no_tree_shows_its_parts` and `marks_of_0_10_0_follow_their_crashes_and_reach_no_others`.
