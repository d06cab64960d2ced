# On a full link a query node answered nothing

- **Found by** the tester of the core, a model.
- **Showed as** none of 40 cold paths answered, on a link that could carry them all in 20 s.
- **Cause.** Every lookup was sent at once, so all passed the deadline together.
- **Fix.** Large lookups have a width of their own, as large commits do. A slow store or a slow key must not narrow it, so it falls only for a lookup that took 2 s longer
  than a small request, and that no later one has overtaken. No copy is sent while the width is used up: their credit alone took half of a slow link.
- **Cost.** The first wave still times out, since that is how the node learns. Under 150 kB/s even the least width is too much.
- **Tests.** `lookups_that_ask_for_more_than_the_link_carries_are_answered_at_its_rate`, `slow_keys_and_a_slow_store_hold_no_lookup_back`; the script `full_query_link_answers_nothing`.
