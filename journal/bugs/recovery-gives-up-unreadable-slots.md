# A recovery gave up slots that it only could not read

- **Found by** testers of recovery and of the log, each, a model.
- **Showed as** 40 of 60 nodes gone after some seconds of garbled reads, and 3 of 6 after a short outage of two of MinIO's drives under `--auto-recover`.
- **Cause.** The plan takes `corrupt` for a loss, and reads gave that for garbled and for denied objects too.
- **Fix.** It is in the store's reads, which give `corrupt` only for a confirmed loss. The recovery ends at any other failure.
- **Cost.** None of its own.
- **Tests.** `a_slot_whose_reads_are_garbled_or_denied_is_not_given_up`; the scripts `recovery/recover_gives_up_appends_for_garbled_reads` and `log/minio_drive_outage_makes_auto_recover_give_up_appends`.
