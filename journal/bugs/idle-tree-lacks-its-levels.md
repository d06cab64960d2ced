# An idle tree does not rebuild levels whose manifest is lost

- **Found by** seed 2000007001702 on 0.7.0, which no longer leads there. A developer, a model, wrote the story from [its description](../seeds-of-0.7.0.md).
- **Shows as** a lag in the first description after the loss. That call starts the rebuilding, and paths are right meanwhile.
- **Cause.** An idle tree makes no requests, so nothing notices the loss.
- **Not fixed.** Only polling could notice it.
- **Test.** `an_idle_tree_gets_its_deleted_levels_back_unasked`, which is expected to fail.
