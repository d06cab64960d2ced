# A store that redirects passed for one that is down

- **Found by** the tester of the operator's tools, a model.
- **Showed as** a starting node that waited for ever, and a `backup` that exited with 75, on a 307 with a `Location`.
- **Cause.** `store/diagnosis.rs` knew only 301, and no redirect is followed.
- **Fix.** 302, 303, 307 and 308 are refusals too, with the advice to set the region or the endpoint.
- **Test.** The script `redirect_makes_a_node_wait`.
