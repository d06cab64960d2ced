# A commit in flight was acknowledged behind a lost slot

**Found by.** The developer of the record of acknowledgements, a model, in a story.

**How it showed.** The store lost one slot and its record while the next slot was on its way. That slot's append, a child of the lost node, was acknowledged.

**Cause.** The look at the earlier slots ran beside the slot's write, so it could pass before the rollback while the write landed after it. `If-Match` on the record notices only a copy that lacks that key's own last write.

**Fix.** The look begins once the slot is saved, beside the write of the record. It then never meets a slot with one copy, so that case has left `Commits`.

**Cost.** None in rounds or requests.

**What went wrong on the way.** I counted the look into the time after which a commit rereads its manifest. On a store where each request takes 1 s, the median went to 4.75 s. And `Writer::persist` had relied on the look's success to repeat a slow write.

**What no fix can do.** The store may go back after a commit's last reply and before its client's. That append is lost like those before it.

**Tests.** `overtaken::no_commit_that_a_very_short_rollback_overtakes_is_acknowledged`.
