# A descriptor that was lost for a moment read as an unknown tree

- **Found by** the simulation's seeds that lose objects.
- **Showed as** a final `unknown_tree` for the opening of a stream, just as the descriptor was put back.
- **Cause.** The swap that adds a bank took an absent descriptor for a dropped tree. So did the one that begins a drop, which then reported success.
- **Fix.** Both give `corrupt`. No cost.
- **Test.** `a_descriptor_that_is_lost_just_as_a_bank_is_added_is_no_unknown_tree`.
