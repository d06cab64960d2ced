# A resting log was collected minutes late

**Found by.** A tester who read the changed tests, a model.

**How it showed.** Writers stopped shortly before a pass of the collector, and no slot went for minutes after their merge.

**Cause.** The collector read no manifest for a log that had not grown.

**Fix.** While a compact node serves, it reads those of the epochs that need the log's oldest slot, and all once these have moved on.

**What failed.** I first counted a suspended compact node as one that merges. A dead one stays suspended, and 1,000 idle trees then cost 3,000 requests in 30 s. Reading every epoch's manifest at each pass then cost those trees 4,700 more reads until they had settled.

**Tests.** The script `stored/resting_log_is_collected_late`.
