# A coordinator whose reads are garbled alike seats no new node

- **Found by** the tester of the fixes to backups and clients, a model.
- **Showed as** no seat for a replacement ingest node while one fixed bit of each reply over 100 bytes was flipped on the coordinator's link. It also overwrote the sound roster every 1.5 s, and counted no failed heartbeat.
- **Cause.** The probe that tells [a damaged roster](bug-damaged-roster-stops-takeovers.md) from bad reads was shorter than any roster. And no member campaigns while the coordinator answers its calls.
- **Fixed in part.** That probe has 64 KiB. The roster is left alone, and `rootline_failed_heartbeats_total` rises.
- **Cost.** 128 KiB of traffic for each read of a roster that fails its checksum.
- **Still open.** The coordinator keeps its place, as in 0.5.0, until it is stopped. Making it step down changes the election, and was not attempted.
- **Tests.** The script `garbled_reads_overwrite_the_roster`. `garbled_coordinator_keeps_its_place` is expected to fail.
