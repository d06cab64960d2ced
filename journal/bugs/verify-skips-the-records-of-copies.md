# `verify` passed over a tree's records of copies

- **Found by** a tester of the operator's tools, a model.
- **Showed as** "sound" for every listed tree, while a copy into one and its backup failed.
- **Cause.** The records are a tree that is not listed.
- **Fix.** `verify` and `recover` take them along with a named tree.
- **Cost.** A few reads.
- **Tests.** The script `recovery/verify_passes_over_the_records_of_copies`.
