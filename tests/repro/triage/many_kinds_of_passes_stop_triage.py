"""A tree has one crash of the kind `crash`, and 70,000 kinds such as `test_7_passed`. `rootline bugs`, `mark` and `causes`
fail with "too many kinds". In 0.8.0 they answer.

Promise T1, and docs/guides/triage.md: triage "needs no set-up".
Cause: `of_tree` in crates/engine/query/src/query/meanings.rs has one limit for the kinds of crashes, passes and faults, though
these commands use no passes.
Right: all three succeed. The control has 1,000 such kinds.
"""

from rig_triage import *

site = Site()
passes = [[[(f"test_{n}_passed", "")]] for n in range(1000 if CONTROL else 70_000)]
site.runs("raft-1", [*passes, [[("crash", "lost write")]]])
bug = site.signature("raft-1", "lost")
commands = [("bugs", "raft-1"), ("mark", "raft-1", bug, "--status", "known"), ("causes", "raft-1", bug)]
failed = [words[0] for words in commands if site.run(*words)[0]]
verdict(failed, f"these commands fail: {', '.join(failed)}")
