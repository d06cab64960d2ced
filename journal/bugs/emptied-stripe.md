# One of several stores came back empty, and nodes went on

- **Found by** the tester of the operator's tools, a model.
- **Showed as** nodes that stayed ready, called saved nodes unknown and acknowledged appends into the empty store (`emptied_stripe_goes_unnoticed`).
- **Cause.** A node had one witness, which lay in one of the stores. A busy owner also checks only the two slots before its next, which may both lie in other stores.
- **Fix.** A witness in each store, under names that hash there, so that 0.4.0 finds them too. Beside each slot's write, and before it is repeated, the owner reads the witness in that slot's store.
- **Cost.** With N stores, N times the requests for witnesses, and one more small read for each commit. Nothing with one store.
- **Tests.** `a_node_stops_whichever_of_several_stores_is_emptied`, `a_busy_owner_acknowledges_nothing_into_an_emptied_store`.
