# A receipt that lands after a recovery makes the tree `corrupt` again

- **Found by** `stored/late_upload_corrupts_an_empty_partition`, which [failed now and then](../chance-failures.md). A developer, a model, traced it.
- **Shows as** `corrupt` on a restored copy, after every node was stopped and `recover` had succeeded. A second recovery mends it and gives up no node.
- **Cause.** A dead node's write of a receipt was still under way. A receipt of an epoch that the manifest lacks is what shows a manifest that has gone back, and a recovery that finds nothing in a partition leaves no mark there.
- **Fix.** A recovery puts a void under the key of each partition's next receipt. The late write finds it taken, and a living owner replaces it. A partition that no owner has opened in the copy gets none, since its objects may only be out of sight.
- **Weighed.** An empty epoch in every partition would fence every log, also of a sound cluster. Dismissing a receipt whose log is absent would hide a manifest that has gone back together with its watermark.
- **Cost.** One write for each partition. Beside a running owner the void stays, at under 100 bytes.
- **Test.** `stored/receipt_that_lands_after_a_recovery`, which now allows the store to refuse the late write.
