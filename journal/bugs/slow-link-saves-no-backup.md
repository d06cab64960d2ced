# On a slow link, or with slow connections, a backup or a restore saved nothing

- **Found by** the tester of the operator's tools, a model.
- **Showed as** exit 75 after 28 s with no file kept, run after run, for 100 MB at 10 Mbit/s. With 4 MB/s for each connection, a backup failed after some 500 MB. `verify` failed once on the slow link.
- **Cause.** A command begins 32 files at once. They shared the link and were given up together. Or the link's width fell to one file, and the others were given up while they waited for room.
- **Fix.** In `backup`, `restore` and `verify`, a read or upload that ran out of time without a recent error is sent again solo: after the others have ended, and before any more begin. A solo upload goes on while the store answers a small read each second.
- **What was rejected.** To start with few files and widen. A slot's size is not known beforehand, so small files would widen it for large ones, and a fast link would pay each time.
- **Cost.** The first try's bytes are wasted, up to 28 s of uploads or 280 s of reads for each round. Slow connections are then used one at a time. A store that falls silent is reported about 7 s later, and one that swallows only uploads up to 280 s later.
- **What is left.** One file must pass in 280 s, perhaps beside a copy: about 1 Mbit/s for 16 MiB. Listings and swaps have no solo. Compact nodes are unchanged, and [their uploads can be given up together](jobs-uploads-time-out-together.md) below about 20 Mbit/s.
- **Tests.** `a_backup_and_a_restore_finish_on_a_link_that_cannot_carry_their_files_at_once`, `a_backup_whose_uploads_are_all_lost_does_not_wait_for_each_in_turn`; the scripts `slow_link_saves_no_backup` and `slow_connections_fail_a_large_backup`.
