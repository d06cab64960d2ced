# A new cause that shared a fault with an old one was `ongoing`

**Found** by a model that used 0.10.0 as a new user would.

**How it showed.** A bug needed a kill and a slow disk. The next night it also came from a kill and a duplicated packet, and `causes --against` called that cause `ongoing`.

**Cause.** The pair was tried on all the earlier crashes against all nodes. Each of those crashes had a kill, so the pair was frequent among them by chance.

**Fix.** `statistics/earlier.rs` first sets aside the earlier crashes that another cause explains. Those causes are sought in the earlier crashes too, since the old one may be gone tonight. A few crashes show no cause, so each fault must also matter among the nodes that have the others. Related crashes count once, as they do in the search.

**Cost.** With `--against`, the search runs twice. It reads nothing more. A cause that only a few of the earlier crashes have is now `new` more often.

**What is left.** The controls are still those of the later tree, so a changed mix of faults can mislead.

**Tests.** `a_cause_that_shares_a_fault_with_an_old_one_is_new`. `test_a_cause_is_ongoing_after_an_edit_has_moved_its_bug` shows that the earlier crashes are found under the signature that they had there.
