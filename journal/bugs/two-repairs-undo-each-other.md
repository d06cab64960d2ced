# Two repairs revoked each other's jobs

- **Found by** the tester of the operator's tools, a model.
- **Showed as** two runs of `verify --repair` that had not ended after 170 s, where one takes 4 s.
- **Cause.** All repairers claimed as holder 0, and a worker revokes its holder's claims that are not its own.
- **Fix.** A repairer's worker shares its holder, and knows its own claims by their tokens.
- **What failed.** A holder of its own for each repairer passed the tests, but builders of 0.4.0 and 0.5.0 would revoke those claims after half a second, as a dead member's.
- **Cost.** Both may build the same span, and both take a lost file off the levels' totals, so the tree's stated size can be too low. A repair waits up to 10 s for the table's segment that a dead one had claimed.
- **Tests.** `two_repairs_leave_each_others_jobs_alone`; the script `two_repairs_undo_each_other`.
