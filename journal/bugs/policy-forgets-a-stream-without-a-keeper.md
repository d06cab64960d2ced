# A policy forgot a stream that was opened while no compact node ran

**Found by** a tester, a model: `retention/policy_forgets_a_stream_opened_without_a_keeper`, which is also the test.

**How it showed.** The only compact node was down, a writer opened a stream, and the other nodes were restarted in order. The tree was dropped 7 s into a time of 30 s.

**Cause.** [Only a keeper](restart-forgets-refused-batches.md) fetched the batches from a node's memory.

**Fix.** While the roster has no serving compact node, a node that has had a batch starts the time anew itself, if the policy has counted more than that batch's age. The count is then 0, so it writes once.

**Not taken.** Handing the batches over when a node drains would not survive a kill.

**Limit.** The node must reach the store, and must have noticed that the keeper is gone. It goes by its own copy of the descriptor, which can be 10 s old.
