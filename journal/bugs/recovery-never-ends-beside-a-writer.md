# A recovery never ended beside a writer

- **Found by** a tester of recovery, a model.
- **Showed as** status 75 after 16 rounds with nothing cut, while one worker retried.
- **Cause.** The recovery's own fence made the owner open a new epoch, which voided the plan.
- **Fix.** The tree is [frozen](../keeping-what-survives.md#freezing) first. That was not enough: with slow writes the fence then lost every race for the next slot. An owner that reads the frozen manifest now ends its log.
- **Cost.** After a killed recovery, appends wait for the next one, or for about 30 s.
- **Tests.** The script `recovery/recover_never_ends_beside_a_writer`; `appends_resume_by_themselves_if_a_recovery_has_failed_and_the_slot_is_put_back`.
