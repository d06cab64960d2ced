# `recover` passed over a damaged record of acknowledgements

**Found by** a model, from reading.

**Cause.** If the store has also lost the log's last slots, only that record could show it. The commands fenced the log, and said that it no longer needed the record.

**Fix.** Both say that appends may be lost, and `recover` ends the streams of all trees, which share the logs. A key that is absent or has gone back still shows nothing.

**Cost.** Writers must open new streams after such a `recover`, although most likely nothing was lost. `verify --repair` ends none.

**Test.** `older_records::a_recovery_says_that_a_damaged_record_may_hide_a_loss`.
