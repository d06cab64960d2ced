# Over a third of the members lost their work as a shared stall began

- **Found by** the story `members_do_not_melt_away_when_all_keep_stalling`, whose history had changed with other fixes. It was then weakened without a trace, which is undone.
- **Showed as** 16 of 27 members serving, in 1 of 48 timings.
- **Cause.** Ten were suspended in the first 1.2 s of the stalls. A silence is held against the gaps that its peers have *come back from*, and until then there were none. The limit of a third covered only members that answer.
- **Fix.** Once a third of a role is out, and at least two, a further query or compact node must be silent for 1.4 s. If three members have come back from a silence in the last 4 s, that is 3.2 s, and for owners too. Those that have been silent for longer count as dead, and not as out.
- **What failed.** At first the 3.2 s applied if most peers had lately been late. A pause of the coordinator alone makes all seem so for 20 s, and appends then waited 3.1 to 3.7 s after three of six owners were killed. A tester, a model, showed that with `owners/coordinators_pause_delays_later_takeovers`.
- **That too.** The 1.4 s at first applied to owners as well. Where a name takes one write a second, the same tester saw appends wait 3.2 to 3.4 s after three of six were killed.
- **Wrong guess.** That suspensions pile up over the two minutes. They do not: the lowest count came at the start.
- **Seen, and left.** A member that is suspended and reinstated in one version of the roster is still announced as failed, so the next version suspends it again. That costs it a strike and 1.5 s.
- **Cost.** If over a third of a role die together, and more than two, while other members stall, the work of the rest moves up to 2.5 s later. Without such stalls that is 0.7 s, and nothing for owners.
- **Tests.** That story, and `a_short_stall_of_many_members_of_a_role_takes_the_work_of_a_third_at_most`. Both failed first. With the final fix, all 80 timings of the former pass: one keeps 18 members, five keep 19 to 21, and the others more. The two that CI runs include the one that had failed. The bound is still a matter of chance for owners. `appends_resume_within_3_s_of_the_deaths_of_over_a_third_of_the_owners` bounds the cost.
