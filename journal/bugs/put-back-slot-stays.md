# A slot that is put back into a collected log stays

- **Found by** seed 2000007011533 on 0.7.0, which no longer leads there. A developer, a model, wrote the story from [its description](../seeds-of-0.7.0.md).
- **Shows as** one file too many in an idle tree. No answer depends on it.
- **Cause.** Nothing lists a log once it is collected, until a sweep. That gives the seed's symptom, and is not shown to be its cause.
- **Not fixed.** Only polling could find the file. A sweep removes it.
- **Test.** `a_slot_that_is_put_back_into_a_collected_log_goes_without_a_sweep` is expected to fail. `a_slot_that_is_put_back_late_leaves_no_garbage_after_a_sweep` passes.
