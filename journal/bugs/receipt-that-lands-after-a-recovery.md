# A receipt that lands after a recovery makes the tree `corrupt` again

- **Found by** `stored/late_upload_corrupts_an_empty_partition`, which [failed now and then](../chance-failures.md). A developer, a model, traced it.
- **Shows as** `corrupt` on a restored copy, after every node was stopped and `recover` had succeeded. A second recovery mends it and gives up no node.
- **Cause.** A dead node's write of a receipt was still under way. A receipt of an epoch that the manifest lacks is what shows a manifest that has gone back, and a recovery that finds nothing in a partition leaves no mark there.
- **Not fixed,** and nothing was tried. A recovery could begin an epoch in every partition, so that the late receipt finds its key taken.
- **Test.** `stored/receipt_that_lands_after_a_recovery`, which is expected to fail.
