# A peer gave a parent that a restore had lost

- **Found by** the tester of the core's record of calls, a model.
- **Showed as** an append that was sent after a restore, was acknowledged, and had a `corrupt` path for good.
- **Cause.** The peer answered from its cache, on a look at its witness that was up to 3 s old.
- **Fix.** It looks for the last slots of the parents' logs in the store, after the call has come and before it answers.
- **Cost.** A round of up to three reads in each such call, shared by all that wait.
- **Test.** `no_cache_gives_a_parent_that_a_restore_has_lost`, with two owners; the script `lost_parent_from_peer_after_restore`.
