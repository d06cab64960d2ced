# `--first-parent` doubles an event

**Found by:** earlier testers of the clients, models.

**How it showed.** A merge commit with one row for each parent got its event twice.

**Cause.** The other parents were ignored, and all the rows' events were kept.

**Fix.** Events that all come again under another parent are saved once. Different ones are all kept. If only some come again, the file is refused.

**Cost.** That refusal.

**Test.** `events_that_come_again_for_each_parent_are_saved_once`.
