# Signatures: from crashes to bugs

## The problem

On a Raft library under a fault scheduler, seven bugs showed as 7,029 groups, because messages hold indexes and addresses. The grouping must need no set-up. It must also be a pure
function of one body. Only then do counts add up across files, and only then is a bug's name the same in every tree, so that a mark can outlive its tree.

## What was compared

`signatures/real_reports.py` crashes small programs in Python, JavaScript, Java, C with sanitizers, Rust and Go. That gives 820 reports of 41 bugs, each reached by two callers and with random values.
A bug is right if it has one signature, and no other bug has that one. `signatures/rivals.py` gives the first five rows, and the protocol's example `signatures` the others.

| signature | groups | bugs that share one | bugs that are right |
|---|---|---|---|
| the body | 637 | 0 | 1 |
| the body, digits masked | 310 | 0 | 2 |
| the body, hex and digits masked | 196 | 0 | 2 |
| the first line, hex and digits masked | 54 | 26 | 8 |
| the first two lines, the same | 81 | 17 | 12 |
| the message and one function, by format, before it had seen these reports | 52 | 0 | **35** |
| the same after fixes for what they showed | 47 | 0 | 40 |

Only 35 of 41 is a held-out figure. The programs and their labels were written by the model that wrote the masks, so another campaign may do worse. A report takes 4 to 6 µs.

The first line had been nearly right on the Raft campaign, whose messages were one line each. With real stack traces it joins all of Python's bugs. Masking the whole body never joins two, but every caller and every list's length makes another group.

Clustering by similarity, as log parsers do, was not tried. Its groups depend on the order of arrival and on the other messages, so they fail both needs above.

## The choices

- **When in doubt, split.** A bug that shows twice costs a rule. Two that show as one can hide a new bug behind a known one. So words and quoted texts are never masked, and neither are operators.
- **One function, not three.** Callers vary within a bug. The frames of runtimes are passed over, or every `abort` and `requireNonNull` would be one bug.
- **A Rust panic has its function only if its message is the standard library's.** Backtraces are often off, and a panic should keep its signature when they are turned on. For `unwrap` that is given up, since nothing else tells two in one file apart.
- **One placeholder for all values.** With one for numbers and one for hex ids, an id of only digits makes a second group.
- **JSON keeps its text fields, less a list of names,** and not only a list of names such as `message`. The second joins all bugs whose message is "invariant violated".
- **Rules see the raw body,** which is what the user has in front of them. `keep` appends its match, so it can split by anything that the built-in steps drop.

## What failed

| guess | what showed it |
|---|---|
| Written samples of each format are enough | Real Node.js names a function after its caller (`Timeout.step`) and prints the source line first. Python draws a frame around an exception group. Five bugs were split |
| The first line that has a word such as "fault" or "error" is the message | In `two leaders in term 3` followed by `last fault: kill`, it chose the second line. Now a later line wins only if it surely is a failure |
| A word whose case changes often is a random id | It would mask `onAckMsg`. Without a digit, that now needs 16 letters |
| A headline of two words says enough | `assertion failed` on a line of its own joined all assertions |
| A field named `log`, `data` or `payload` is incidental | A container's log line has its whole message there |
| The two ends of a long body can simply be joined | The cut line passed for Python's exception |

## What still goes wrong

- A bare hexadecimal number of up to three letters, as in Go's `%x` of 10 to 15, is a word. That is the one bug of the 41.
- Data that is a word, such as a user's name or a role, splits a bug until a `mask` rule is added.
- Two bugs with the same message and function, or that differ only in a number, are joined until a `keep` rule is added. `causes` often separates them.
