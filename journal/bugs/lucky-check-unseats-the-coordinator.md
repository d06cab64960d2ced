# One lucky test of a slow store unseated the coordinator

- **Found by** the story `many_small_trees_wait_for_a_compact_node_quietly_and_then_settle`, when an unrelated change gave its seed another history.
- **Showed as** 101,421 requests where 80,000 are allowed. The first suspects, the second record of names and the nudges, were innocent: the members had changed, so every tree was swept twice.
- **Cause.** On a store that takes up to 2 s for each request, one member's test happened to take under 0.5 s while the coordinator's took the usual time. Slow renewals made the roster look abandoned, so it needed no supporter.
- **Fix.** A member whose own test was slow in the last 20 s doubts a coordinator only if that has waited for 5.25 s.
  One slow key of a test counts too. At first it did not, and the story failed again in another history: a test takes the best of several keys, so a member may never have a slow one.
- **Cost.** A coordinator that loses the store within 20 s of a slow spell is replaced up to 4 s later.
- **Test.** That story, unchanged.
