# A repair beside a builder left claims in the levels' manifest for ever

- **Found by** the tester of the levels' fixes, a model.
- **Showed as** five to eight claims that nobody held in a repaired, settled tree. They count among the 64 that stop the levels.
- **Cause.** A builder put off each list that it could not read, also one that a repair had dropped meanwhile. No job tries such a claim.
- **Fix.** `put_off::note` takes only lists that still wait.
- **Cost.** None.
- **Test.** The script `repair_leaves_claims_for_ever`, which is run by hand.
