# A recovery could not give up a restored tree's damaged slot

- **Found by** a tester of recovery, a model.
- **Showed as** status 1 each time, although the error advised the command.
- **Cause.** The search for lost epochs passed on the damage of any slot in the folder. The finder had suspected the proof of the end.
- **Fix.** That search ends at such a slot.
- **Cost.** None.
- **Test.** The script `recovery/recover_cannot_give_up_a_damaged_restored_slot`.
