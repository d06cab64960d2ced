# Marks that follow their crashes

## The problem

A mark named a signature, and a rule changes signatures. So a rule turned a failing gate green: the returned bug lost its `fixed`, and the baseline was regrouped with it.
Sixteen further bugs could only be fixed by changing the built-in steps, which would have done the same to every project at once.

## The options

None but the third was built. The others were ruled out by cases.

| option | where it fails |
|---|---|
| Store one body with each mark, and sign it again | A rule that splits the bug leaves all parts but one unmarked, so their return passes. Marks of 0.8.0 have no body. 64 marks could fill a project |
| Rewrite the marks when rules change | It needs the marked tree, which is often dropped. An upgrade and another project's rules have no moment at which to write |
| **Store the rules with each mark, and group each crash under those too** | It costs a further masking for each such set of rules, and the steps of 0.8.0 must stay |
| Fail the gate while a fixed mark matches no bug | A fixed bug normally matches nothing |

A scan now records pairs of an old and a new signature. It keeps only those whose old one is marked, since the rule may have been added to end a million signatures.

## Wrong guesses

- **Every part of a split bug inherits every status.** Then a `known` on 0.8.0's one bug for all of libFuzzer's aborts would excuse every future abort. `known` goes only to the parts that the marked tree has.
- **The marked tree can always be asked.** After any change of rules that would scan every marked tree for every question. It is asked only where later rules [may have split or joined](bugs/marks-reached-the-wrong-part.md) the bug.
- **Crashes are enough.** If a rule joins `alice` and `bob`, and only `bob` is left, no crash links the two. A fixed mark also stores its text, to which later rules are applied.
- **A pruned bug can be split by its sample.** The counts of its parts would be invented. It stays whole, and its remaining crashes only show which parts are not new.

## What is left

- If the marked tree's crashes are gone and no baseline has them, `known` goes to all parts, as it meant before the split.
- A tree that 0.8.0 pruned stored only a fingerprint of its rules. If a rule was removed since, its bugs keep their old texts, and show as new once.
- `--signature` and `causes` take only the present signature.
