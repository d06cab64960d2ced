# A woken owner exited if its fence had lost the third key

- **Found by** seed 2001200000107 on 79f87c72.
- **Showed as** an exit for a "lost write" of a slot that another node had collected.
- **Cause.** A writer tells collected slots from lost ones by a fence, which it sought only in the third key.
- **Fix.** The other two do as well, if neither has an earlier slot left. Without that condition, two late fences would hide a rollback.
- **Test.** `an_owner_that_wakes_to_a_collected_log_outlives_the_loss_of_any_key_of_its_fence`.
