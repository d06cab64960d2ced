# A fence that was put back during its check stopped a node

**Found by:** an old seed (2000000815406), once smaller index rows had shifted its history.

**How it showed.** A query node stopped and said that the store had lost a write to a manifest. Only an epoch's receipt had been lost, for half a second.

**Cause.** The node compared its view with a newer manifest, and asked the receipts which epoch came before a merged piece. The lost receipt made that the wrong epoch. So the node checked whether the receipts follow one another, which tells a lost one from a rollback. By then the receipt was back and the check passed. But the node still went by the first answer.

**Fix.** It goes by the epoch that the check itself has found.

**Cost.** None.

**Test.** `a_receipt_that_comes_back_while_it_is_missed_stops_no_node`.
