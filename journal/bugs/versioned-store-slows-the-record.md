# Each acknowledgement wrote more than the last on MinIO with versioning

**Found by.** A tester of the log's fixes, a model.

**How it showed.** With no fault, MinIO's writes for one append grew from 12 to 173 KiB over 1,100 appends.

**Cause.** A log replaced the same three keys for ever, and MinIO keeps all versions of a key in one file.

**Fix.** Each [section of 128 slots](../sections-of-the-record.md) has keys of its own, which are deleted with its slots. Sweeps also find keys that a late write has left without any slot.

**Cost.** Up to four writes and three deletes for each 128 slots, and three writes for each log.

**Tests.** `last_slots::no_key_of_a_record_is_written_often_or_outlasts_its_slots`, `the_loss_shows_wherever_it_begins_and_ends` and `the_loss_shows_by_the_one_record_of_format_9`; the script `log/versioned_minio_writes_more_for_each_append`.
