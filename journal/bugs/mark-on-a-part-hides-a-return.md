# A mark on one part hid another's return, and `known` reached a later tree

**Found by** a tester of triage, a model.

| script | cause | fix |
|---|---|---|
| `triage/join_under_one_parts_name_hides_a_return` | Any mark with the bug's signature counted as one on the whole | A scan notes whether a bug has crashes that had another signature under the mark's rules |
| `triage/mark_on_one_part_hides_the_others_return` | A part's mark replaced the inherited one for the whole bug | A return is overruled only by a mark on the whole, or by one whose rules were no finer |
| `triage/reused_name_makes_a_new_bug_known` | The marked tree was found by its name | `known` goes only to parts whose first crash came before the mark |

**A first idea** was to judge by the rules alone whether a mark is on the whole. Any unrelated `mask` would then have made a known part return.
The finder proposed to store the tree's origin. The time needs no new format, and also covers a marked tree that grows.

**Cost.** One more pair in the table of bugs for each renamed bug and set of rules.

**Tests.** The scripts, and the last two stories in `marks`.
