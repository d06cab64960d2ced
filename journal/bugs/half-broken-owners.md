# A half-broken owner keeps its partitions

**Found by** a tester of owners, a model. The scripts are in `owners/`.

| script | longest wait before, s | after |
|---|---|---|
| `owner_whose_large_uploads_fail_keeps_partitions` | the whole 40 | 7.4 |
| `successor_whose_large_downloads_hang_keeps_partitions` | the whole 40 | 9.4 |
| `successor_whose_listings_fail_keeps_partitions` | the whole 40 | 9.4 |
| `owner_with_garbled_reads_keeps_partitions` | the whole 30 | 4.3 |
| `owner_that_gets_no_large_messages_keeps_partitions` | the whole 45 | 2.9 |

**Cause.** A node was judged only by probes, and each fault spared those.

**Fix.** [Real work decides](../judging-by-real-work.md). And the call on a new connection, which owners get every second, now fills a packet.

**Cost.** 1.5 kB a second each way for each owner. A partition that fails everywhere has two useless takeovers a minute. A request fails only after 7 s, so three of these miss the 5 s that other faults take.

**Gaps**, found by a tester of the fix, a model. Uploads that hang, and do not fail, move only after 82 s: `owners/owner_whose_large_uploads_hang_keeps_partitions`. A partition whose new owner leaves goes back for 60 s: `owners/rescued_partition_returns_to_its_broken_owner`. Failing uploads took 12 to 19 s in its runs, and a close beside a hanging upload 28 s, where 0.8.0 took 2. The table's single runs came before the last change to releases.

**Tests.** In `unfit_owners`: `an_owner_whose_commits_fail_loses_their_partition_although_its_probes_pass`, `a_successor_whose_takeovers_fail_loses_those_partitions_and_no_others` and `an_owner_that_gets_no_full_packets_loses_its_partitions`.

**Changed tests.** `a_node_whose_witness_is_damaged_for_good_…` wanted the node stopped at the moment when appends resumed. They now resume first, and both must happen within the same 20 s. `a_lone_peer_that_does_better_…` failed in one telling of eight: all nodes were idle, and the trace showed that no request met the fault. It now uses one node first.
