# A withdrawal after the policy's pruning succeeded in silence

**Found by** a model that read the clients. Only the command line warned; `retain_tree` and `DELETE /policy` did not.

**Cause.** The caller's revision was younger than the pruning, so nothing conflicted.

**Fix.** The server writes the first withdrawal after such a pruning, so that it shuts out late requests, and then answers `conflict`. A repeat with the same revision gets the same answer.
A warning in each client would have left plain HTTP out. Failing every later withdrawal would break scripts that clear all policies each night.

**Test.** `late_changes::so_does_the_first_one_that_is_asked_for_after_that_pruning`.
