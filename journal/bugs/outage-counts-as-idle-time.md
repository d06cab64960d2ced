# Pauses and outages counted as idle time

**Found.** A tester of retention, a model, paused all nodes, or killed the only ingest node, for longer than a policy. The tree was dropped under a writer that was still retrying.
Scripts: `retention/paused_cluster_counts_as_idle_time`, `retention/ingest_outage_counts_as_idle_time`.

**Cause.** The keeper booked all the time that had passed, if the count of nodes was the same.

**Fix.** Each node notes when it was on duty. After a wait, the keeper asks the tree's owners how much of it they can vouch for, and books the least. Each owner also tries a write, since an idle one would not know that it cannot.
It says when a batch last came, so a writer that is refused starts the time anew.

**The first fix missed two cases,** which a new tester, a model, found: batches that get 429 at the door, and hand-overs that wait. Both were refused before the owner's code noted them.
Any node now notes a batch by its tree's name as it comes and for as long as it has it, and the keeper asks all members once the policy is due. The scripts are the tests: `retention/policy_drops_a_tree_whose_owner_is_overloaded`, `retention/policy_drops_a_tree_whose_hand_overs_wait`.

**Rejected.** Looking at the roster: the last ingest node stays in it, and it says nothing of the store. Probing with a commit: that takes every idle partition over 64 times.
Dropping a whole wait for any stall: waits last up to an hour, so a busy cluster would never finish one. Reading a counter before and after: the owners may change between.

**Cost.** For each wait and owner, one call and about five requests to the store. An open tree's policy does nothing in a cluster without ingest nodes.
An owner that cannot write for a part of a long wait, while nobody tries to append, goes unnoticed. So does an outage of the clients' own way to the cluster.

**Tests.** In `policies`: `a_pause_of_all_nodes_is_no_idle_time_and_holds_no_policy`, the two that follow it, `an_outage_within_one_long_wait_is_taken_off` and `a_tree_is_not_idle_while_its_writer_is_refused`.
