# A backup of a half-written slot stopped later backups

**Found by.** A tester of these fixes, a model.

**How it showed.** A backup took an unacknowledged slot that had one copy. That copy was lost, and every later backup was refused as another history.

**Cause.** Since [commands only read](readers-had-to-write.md), they counted such a slot without making it last.

**Fix.** A backup ends before a slot with one copy that the log's record does not cover. A log of format 8 has no record, so there it still takes the slot.

**Tests.** Script `log/backup_of_half_a_slot_stops_later_backups`.
