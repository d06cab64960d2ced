# Suspended ingest nodes come back while their fault lasts

- **Found by** a developer, a model, who [put a loosened test's demand back](../restored-tests.md).
- **Shows as** one to three of eight suspended nodes in the roster again 48 s after their probes began to fail, in 9 of 12 tellings. All eight were out after 28 s in each.
- **Cause.** Not traced.
- **Not fixed.** Nothing was tried.
- **Test.** `owners_stay_suspended_while_only_a_lone_peer_does_better`, which is expected to fail.
