# Small forwarded appends and stalled heads were not counted

**Found by:** two testers, both models.

| how it showed, with `--memory 256MiB` | cause | fix |
|---|---|---|
| A restarted owner took 421 MiB, with 4,000 forwarded batches of 60 kB | A call of up to 64 KiB from another node was free, and a late batch waits in memory | A forwarded command costs what a direct append does, before its body is read |
| 9,000 connections that stalled in a head of 31 KB took 330 MiB | A parked connection kept those bytes for ten minutes | Begun heads of over 2 KiB share a sixteenth of the memory, and may pause for 10 s. One that finds no room is disconnected |

**Tests.** `small_forwarded_appends_are_counted_before_they_are_read` and `a_long_head_that_stalls_is_cut_at_once_if_it_has_no_room_and_otherwise_soon`.

**Cost.** An ingest node of 256 MiB takes about 1,000 forwarded commands at once, and refuses more with 429. That includes seals and other small commands, and batches that have waited for over 2 s at their forwarder.
