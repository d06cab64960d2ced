# A replica that lacks a drop

Tested, and nothing needed a fix.

- **Found by** the check of changed tests, a model: the manual's "drop it again" had no test.
- **What was tried.** Ten kinds of write and delete that empty a dropped tree were each overtaken by a failover to a copy from before the drop. The tree then answered rightly or `corrupt`. It could be dropped, all its files went, and its name could be used again.
- **Why the tree may be `corrupt`.** A dropped tree does not wait for `--replica-lag`, so that a drop frees its space at once. Only a tree whose drop had been carried out can be harmed so.
- **Tests.** `a_tree_whose_drop_a_copy_lacks_answers_rightly_or_corrupt_and_can_be_dropped_again`; the script `replica_lacks_a_drop`.
