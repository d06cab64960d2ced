# A compact node that lost the store in mid-merge stopped appends

**Found by** the tester of the record of calls, a model.

**How it showed.** The store began to refuse the only compact node while it had claimed a log's merge. Once the log had 2,048 slots, appends got 429 for as long as that node lived.

**Cause.** Only the claims of members that do not serve were revoked, and the last of a role is never suspended, nor are peers that all fail alike. An owner with a full CPU also left its log to compact nodes merely because there were some.

**Fix.** The owner judges by progress. It revokes a compact node's claim that has stood for 14 s and that its appends will soon wait for. If others have not merged a full log in that time, it works for two minutes as if there were
no compact node. It also watches a partition whose runs are crowded, however light the log. Suspending the node was rejected on paper: its test of the store passes when only its uploads fail.

**Cost.** A sound merge that takes over 14 s under a full log is done again by the owner. An owner needs 1.7 GiB for any of this, as before.

**Tests.** The stories in `cut_off_compactors.rs`; the script `cut_off_compactor_stops_appends`.
