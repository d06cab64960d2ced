# A resting log was collected minutes late

**Found by.** A tester who read the changed tests, a model.

**How it showed.** Writers stopped shortly before a pass of the collector, and no slot went for minutes after their merge.

**Cause.** The collector read no manifest for a log that had not grown.

**Fix.** It spares those reads only while no compact node serves, when nothing merges a resting log.

**What failed.** I first counted a suspended compact node as one that merges. A dead one stays suspended, and 1,000 idle trees then cost 3,000 requests in 30 s.

**Tests.** The script `stored/resting_log_is_collected_late`.
