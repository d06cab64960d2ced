# Text that was not applied follows the user into a path

**Found by:** an earlier tester of the clients' fixes, a model.

**How it showed.** The path's box held text that filtered nothing.

**Cause.** A bar took over the draft of any bar of the same tree.

**Fix.** It does so only within one view of the same nodes.

**Cost.** None.

**Test.** `test_text_that_was_not_applied_stays_behind`.
