# A very short rollback undid a policy's lengthening

**Found** in the known issues, and shown by a story.

**How it showed.** A policy of a minute was replaced by one of an hour. The store lost that write, the node that had confirmed it died, and the tree was dropped after a minute.

**Cause.** Only a withdrawal [waited for the roster's renewal](short-rollback-revives-a-policy.md). A new policy did not, since the wait would have used up a part of its time.

**Fix.** Any setting waits if the tree has had another in this uptime. While it waits, its node holds it as it would a batch, and the keeper asks every node before it removes anything. So the time counts from the reply.

**Cost.** Such a call takes up to 2 s longer. A tree's first policy and the resuming of a held one do not wait.

**What is left.** As for a withdrawal, the wait ends after 4 s even with no renewal.

**Tests.** `held_policies::nor_does_one_that_kills_all_who_have_seen_a_longer_policy`, which failed before, and `policies::a_policy_that_replaces_another_counts_from_its_reply`.
