# A compact node whose uploads hung kept taking jobs

**Found by** a model that read the code, and then [by a story](../cells-by-default.md#the-decisions).

**How it showed.** With one such node of three, the levels' lag reached 22 s again and again.

**Cause.** A stand-in took a job over after 14 s, and the node that had lost it claimed the next at once.

**Fix.** A late window is raced after 7 s, and its holder [rests](../slow-compact-nodes.md). A node takes no job while one of its own has stalled, and for 112 s after it has lost such a job.

**Cost.** Each race sorts one window twice. When its rest ends, a node that still hangs delays one window by 7 s again.

**Tests.** `a_builder_that_has_lost_its_jobs_for_hanging_uploads_takes_no_more` and `however_slow_one_builder_is_the_lag_stays_short_and_little_more_is_read`.
