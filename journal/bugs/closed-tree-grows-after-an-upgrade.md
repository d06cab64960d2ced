# A closed tree grew after an upgrade

- **Found by** a tester of recovery, a model.
- **Showed as** a tree that was closed with 2 nodes and later had 7, when a write of a killed node of 0.7.0 landed.
- **Cause.** A close ended only epochs. A log in the partition's folder keeps an open end until its first takeover.
- **Fix.** A close fences and ends such a log, by the steps of a takeover.
- **Cost.** Three writes for each partition that is restored or upgraded and has had no owner since.
- **Tests.** The script `recovery/closed_tree_grows_after_the_upgrade`.
