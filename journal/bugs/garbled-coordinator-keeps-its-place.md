# A coordinator whose reads are garbled alike seats no new node

- **Found by** the tester of the fixes to backups and clients, a model.
- **Showed as** no seat for a replacement ingest node while one fixed bit of each reply over 100 bytes was flipped on the coordinator's link. It also overwrote the sound roster every 1.5 s, and counted no failed heartbeat.
- **Cause.** The probe that tells [a damaged roster](damaged-roster-stops-takeovers.md) from bad reads was shorter than any roster. And no member campaigns while the coordinator answers its calls.
- **First fix.** That probe has 64 KiB. The roster is left alone, and `rootline_failed_heartbeats_total` rises.
- **Second fix**, in `membership/lead.rs`. After a failed write the coordinator asks two members to read the roster. If one can, and then it cannot within 2.5 s, it reports a wait for the store. The members then replace it as one that has lost the store.
  It cannot read of that, so after each failure it asks a member for the newest roster.
- **What failed.** At first it reported a wait whenever its writes failed while its test of the store passed. `a_store_that_all_have_lost_moves_nothing` showed that it was then replaced as a shared outage ended.
  Then its second read waited out the store's 7 s of retries, which was too slow for the new story.
- **Rejected on paper.** To have it step down. If all nodes read badly nobody could follow it, and nobody would announce a dead owner.
- **Cost.** 128 KiB of traffic for each read of a roster that fails its checksum. Nodes of 0.5.1 do not know the new call, so they show up nobody.
- **Not covered.** Such a node stays a member, and if it is an ingest node it gets partitions again. A coordinator that alone cannot write the roster was [mended later](coordinator-that-cannot-write-keeps-its-place.md).
- **Tests.** `a_coordinator_that_alone_cannot_read_the_roster_is_replaced_and_learns_of_it`, and `a_roster_that_nobody_can_read_or_write_moves_nothing` for what must stay; the scripts `garbled_reads_overwrite_the_roster` and `garbled_coordinator_keeps_its_place`.
