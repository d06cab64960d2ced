# Python's `bugs` left out a pruned tree's kinds in silence

**Found by:** a tester of the clients, a model.

**How it showed.** Against a night that was pruned with `--keep crash`, `bugs("@crash")` counted no new bug although there was a new `panic`, and said nothing.

**Cause.** The client dropped the reply's `removed_kinds`.

**Fix.** It keeps that field, and gives a `ThinnedWarning`.

**Test.** The script `python_leaves_out_pruned_kinds_in_silence`.
