# Suspended ingest nodes come back while their fault lasts

- **Found by** a developer, a model, who [put a loosened test's demand back](../restored-tests.md).
- **Showed as** one to three of eight suspended nodes in the roster again 48 s after their probes began to fail, in 9 of 12 tellings. All eight were out after 28 s in each.
- **Cause.** A stuck node counts as well if most of its peers are stuck too, since the fault is then shared. The sound peer tries for suspended nodes only 4 s in every 20, and in between the eight excused one another.
- **Fix.** Only peers that serve excuse a node.
- **Test.** `owners_stay_suspended_while_only_a_lone_peer_does_better`, which was expected to fail.
