# A late upload made an empty partition `corrupt`

- **Found by** the tester of the log's changes, a model. It came with [an earlier fix](lost-manifest-without-a-fence.md), and was never released.
- **Showed as** a sound copy that asked for a manifest which it never had.
- **Cause.** With no first commit in the log, any data file without a manifest was taken for a loss.
- **Fix.** Jobs that are numbered by the clock came with the watermark. So if a listing has only their files, and no watermark, nothing was collected. If the watermark was lost too, the record of the log's end shows that.
- **Cost.** One listing, in that state only.
- **Test.** `an_upload_that_lands_in_a_copy_from_before_the_first_append_is_no_damage`; the script `late_upload_corrupts_an_empty_partition`.
