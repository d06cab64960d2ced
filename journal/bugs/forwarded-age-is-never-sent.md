# A forwarded append's caller and age never reached its owner

- **Found by** the recorder's `overload` scenario, and by a developer, a model, who followed the lead that the age omits the hop.
- **Showed as** 66 refusals of appends that took over 2 s, and up to 17 s, in one run of 0.5.1 on a busy machine.
- **Cause.** [They travel in the call's query string](appends-are-refused-late.md), and the connections between nodes sent only a URL's path. So every forwarded append looked new, and like
  a caller of its own. The test of that fix wrote and read the string, and sent nothing. The age also cannot include the way there and back.
- **Fix.** The query string is sent. If an append left in time for a refusal and the refusal comes back too late, its node asks once more, and the owner then lets it wait.
- **Afterwards** the same scenario had one such refusal, after 2.02 s, with a load of 80 on 32 cores.
- **Cost.** Such an append is sent twice. A refusal for a compaction or a store that is behind then comes later still.
- **Tests.** `the_owner_learns_whose_a_forwarded_command_is_and_how_old`, `a_full_owner_that_is_far_away_refuses_in_time_or_not_at_all`.
