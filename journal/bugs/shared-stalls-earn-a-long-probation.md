# Stalls that all members share earned one a long probation

- **Found by** the story `members_do_not_melt_away_when_all_keep_stalling`, whose history had changed with fixes of the log.
- **Showed as** one of 27 members still without work 30 s after all had stopped stalling.
- **Cause.** By chance it had been suspended three times, which means 32 s. Only the strikes that every peer has were excused, and among eight some peer has none.
- **Fix.** While most peers, and at least two, have been late in the last 20 s, a suspension raises the probation to 8 s at most.
- **Rejected.** To excuse the median peer's strikes: that was 0 too. To excuse the worst peer's: two failing nodes would excuse each other.
- **Cost.** A node that really keeps failing, in a cluster that stalls, is given work again every 8 s. A tester saw that pauses of the coordinator alone count as such a stall.
