# `verify` passed over the records that vouch for a log

- **Found by** the lead developer, a model, by reading.
- **Showed as** "sound" beside damaged objects under `acks/`, `witnesses/` and `births/`. The loss of that log's last slots would then have gone unnoticed.
- **Cause.** Readers take such damage for an absence, and `verify` only read as they do.
- **Fix.** It checks them for each log in which the tree has an open epoch. Only their writer knew what they said, so `--repair` fences the log, which vouches for all its slots.
  An absent one is only a note. A killed node, or one of an earlier release, may never have written it.
- **Cost.** One listing and a few reads for each open log, and three more for each 128 slots that it keeps.
- **Test.** `verify_covers_what_vouches_for_an_open_log_and_a_repair_puts_a_fence_in_its_place`.
