# A gate that refuses to guess

## The problem

A pruning stores each bug's text, and removes bodies. After a new rule or release, the gate had to say whether tonight's crash was one of those. 0.9.0 guessed:
it looked for a rule's words in the text, compared the words of two texts, and added a `doubt` in four further cases. Each guess had been fixed once or twice, and three scripts were still open. Two showed a silent pass, and one a false alarm. A fourth case was only suspected: a new `only` rule that matches a line which the text had left out.

Two of the scripts contradicted each other. One wanted a pass after an unrelated `keep` rule, and the other a failure, for the same stored bytes. That showed that no better guess exists.

Three more wrong answers came from using the gate on real tools:

- A fuzzer tested a library in `/usr/include`. 45 overflows in five functions were one bug "in main".
- Antithesis's assertions were split by their details, and merged if their names differed in a digit.
- A crash that was copied into a tree of regressions counted as the return of its bug.

## The baseline

Only the fourth option was built. The others were ruled out by cases, not by measurement.

| option | where it fails |
|---|---|
| A pruning keeps every crash | Users who have millions of crashes prune in order to sample them |
| Refuse every baseline that has lost a crash | Nothing is in doubt while the rules stay the same, which is nearly every night |
| Store one body for each bug, as a witness | It would prove "old" under any later rule, and spare most refusals. But it cannot prove "new", old trees lack it, and a pruning would keep up to 64 KiB of each bug that it was told to remove. It is the next step if refusals prove common |
| **Refuse when an unmarked bug's age is unknown** | After a change of rules, one night needs marks or another baseline |

[`baseline.rs`](../crates/engine/query/src/triage/baseline.rs) decides by a table of three rows. A remaining crash is proof under any rules, so a sampled baseline mostly goes on working.
It replaces `match_names`, `doubt_of`, `may_be_kept_apart`, `was_misread` and the reader of a pattern's words.

A marked bug needs no age, so it causes no refusal. That opened a hole: `known` goes to all parts of a split bug if no tree shows which parts there were. It now stays away from a part whose age the baseline cannot show.

## A release that renames few bugs

The new steps would have made every baseline that 0.9.0 had pruned unsure, for Python and Rust too, although nothing changes for them.
So [`revision.rs`](../crates/protocol/src/signature/revision.rs) runs the old steps first. It reads a crash anew only if the old text looks native or like a property, and keeps the result only if that does too. A stored text without that look is then the same bug under both steps, by construction. The same fact spares the second masking for the marks of 0.9.0.

The readers have no parameter for the steps, and one would have gone through some thirty functions. The revision instead gives a library's headers another folder, which the reader of frames knows.

| a frame in an installed header | fails for |
|---|---|
| never counts (0.9.0) | a library under test: all its bugs are "in main" |
| always counts | two misuses of `boost::array::operator[]`, which become one bug |
| counts with its caller | a harness with several functions, which splits each bug |
| **counts with its caller, unless that is `main` or is named like a harness** | a harness with other names. That splits bugs, and hides none |

The SDK's format was read from its Rust source and from the output of its Python package 0.4.0. A file of it also has assertions that hold, ones that are only declared, and a `sometimes` whose condition is false. None of those is a failure.

Joining had a trap. A mark of 0.9.0 on the variant with `alice` is found only through a crash with `alice`, and tonight may have only `bob`. So the marked tree is asked, but only if tonight has a property and the mark is older than these steps.

## Copies

The server could not tell a copy from a run.

| option | where it fails |
|---|---|
| Carry each node's first commit time along | Exports and blocks have no room for it |
| No imported crash is a return | A nightly job that imports its campaign would never fail |
| The server decodes the records of copies | They are the command line's, compressed, and may have megabytes |
| **Each record also names its copied ids in a small event** | Copies of 0.9.0 lack it |

`copy-paths` always writes that event. `import` writes it only if the cluster has the trees of the file's births, since a campaign from another cluster is news here. The price is that the copy of a true return is none either. Its source shows it.

The events are read only when a bug would be returned. The crashes are counted again, without the copies, only if such a bug's newest is one. So a true return behind a later copy still shows.

## Tests that changed

| test | before | now |
|---|---|---|
| `unrelated_keep_rule_makes_pruned_bugs_new`, and the story `a_pruned_bug_that_a_later_rule_may_have_renamed_adopts_no_other_part` | a guessed trend, and a `doubt` | replaced by `unrelated_keep_rule_fails_the_gate` and the stories of `gate.rs`, which demand the refusal, and a pass after marks |
| `only_rule_strips_a_pruned_bug` | a pass for the same crashes after a new `only` | a refusal, and the pruned bugs' texts are compared directly |
| `a_finer_rule_gives_no_part_of_a_pruned_bug_the_whole_count` | a part that the sample lacks is new | it is refused, since the removed crashes may have had it |
| `upgrade_renames_marked_bugs` | `ongoing` against a baseline that 0.8.0 had emptied | a refusal, and the same marks |

39 scripts only compared crash reports, each on a cluster of its own. Their 141 pairs are now files of the same names in [`signature/pairs`](../crates/protocol/src/signature/pairs), written from the very bodies that the scripts made. The check is the same: two reports share a text, and a third does not. Where a script ran Python, its output was recorded. Those that need a compiler or check more remain, and try the whole gate.

One gap showed on the way, and 0.9.0 has it too: a debugger's frames are not found if each line begins with a container's name.
