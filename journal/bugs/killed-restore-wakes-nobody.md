# A restore that was killed after publishing woke no compact node

**Found by** a model, reading the code.

**How it showed.** The tree answered, but got no levels until its first append. The restore could not be run again, since the name was taken.

**Cause.** Nothing recorded that the last step was still to do.

**Fix.** The incarnation's claim [now ends](restore-reuses-a-grown-incarnation.md) after that step. A restore that finds a live tree with an open claim takes the step, and succeeds if it has the same snapshot.

**Cost.** The operator has to run it again, as after any other interruption.

**Test.** `a_restore_that_died_after_publishing_is_finished_by_the_next`.
