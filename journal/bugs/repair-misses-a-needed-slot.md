# A repair missed the lost copy of a slot that readers need

- **Found by** a tester of the log, a model.
- **Showed as** "sound" with one copy of an epoch's opening gone. The loss of the other then made the tree `corrupt`.
- **Cause.** `verify` checked only the slots with the tree's own pieces.
- **Fix.** It also checks that the directory of every slot from an epoch's anchor on is stored twice.
- **Cost.** Three small reads for each such slot.
- **Tests.** `a_repair_writes_the_lost_copy_of_an_opening_and_of_another_trees_slot`; the script `log/repair_misses_the_lost_copy_of_a_needed_slot`.
