# Changes of marks and rules undid one another

**Found by:** testers of triage and of retention, each, a model.

**How it showed.** Four commands at once kept one rule (`rules_added_at_once_are_lost`). A delayed request undid a newer mark or rule (`late_request_undoes_a_newer_mark`, `late_request_undoes_newer_rules`).

**Cause.** Requests did not say what they were to replace.

**Fix.** They name the project's revision, by the same mechanism as policies. It has its own call, so that a mark does not first fetch 4 MiB of others. `rules` reads again and repeats its edit after a conflict.

**Cost.** One more call for each change.

**Test.** `a_late_request_undoes_no_newer_mark_or_rule`, and the scripts.
