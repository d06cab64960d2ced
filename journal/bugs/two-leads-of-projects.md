# Too many rules could not be removed, and a timestamp named a project

**Found by** a tester of triage, a model, as leads. Both were real.

**Rules.** Two teams could give a tree 34 rules or more. Removing one sent a list of 33, which was refused. Now only a list that grows is. Test: `marks::rules_that_teams_have_together_taken_past_the_limit_can_be_removed`.

**Projects.** `20270108t0200-raft` and `20270108t0200-paxos` were both of the project `t`, so one's `known` passed the other's gate. The letters of a date that has a year no longer count.
What format 9 stored under `t` is still read: its rules, and the marks that were made through trees of the same project. That costs such trees two more reads. Test: `a_project_is_a_names_first_word`.

The first fix took `s3` and `h2` after a date for parts of it (`triage/short_word_after_a_date_shares_marks`, by a tester, a model). Single letters now count only within a time.
