# A policy was credited with the time of an earlier setting

**Found.** A tester of retention, a model, set a policy of 30 s again after 26 s, and the tree went 5 s later. A policy that was withdrawn and set again gained the keeper's wait, or its whole pause.
Scripts: `retention/policy_set_again_keeps_its_old_clock`, `retention/policy_withdrawn_and_set_again_acts_early`, `retention/paused_keeper_spends_a_withdrawn_policys_time`.

**Cause.** An equal setting wrote nothing, so that a repeated request was harmless. The keeper compared policies by value.

**Fix.** Each setting is written with a random `period`, which the keeper's swap must find. [Revisions](../revisions.md) now deal with repeats.

**Cost.** A job that sets the same policy every night keeps the tree for as long as it does so. The docs always said that.

**Test.** `policies::each_setting_starts_the_time_anew_whatever_the_keeper_has_missed`.
