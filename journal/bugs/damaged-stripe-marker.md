# One damaged or lost `stripe` object kept every node from starting

- **Found by** the tester of the operator's tools, a model.
- **Showed as** nodes that waited for ever, and `verify` and `backup` that exited with 75 as in an outage, or blamed the endpoints.
- **Cause.** Damage to a marker counted as an outage, and `stripe-complete`, which has the same bytes, was read only to see that it is there.
- **Fix.** Each of the first store's two markers stands in for the other, with a warning. Other damage, once three reads agree on it, is a lasting error that gives the remedy.
- **What was rejected.** To write the marker again unasked, which could mark a store that is being emptied. To work out a further store's marker from the others, which would accept the wrong store.
- **Cost.** A node exits, where it waited, if the marker of a further store is damaged. That still takes an operator: `a_damaged_marker_of_a_further_store_needs_no_operator` is expected to fail. And [a gateway's page was taken for damage](maintenance-page-is-taken-for-a-damaged-marker.md).
- **Tests.** `either_marker_of_the_first_store_stands_in_for_the_other`, `other_damage_is_no_outage_and_its_remedy_works`; the script `damaged_stripe_marker_stops_all_starts`.
