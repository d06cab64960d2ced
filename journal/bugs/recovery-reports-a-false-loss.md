# A recovery reported a loss beside one slow store

- **Found by** a tester of the operator's tools, a model.
- **Showed as** "gave up all appends" for a partition that had lost nothing.
- **Cause.** A listing of several stores showed a new run and not its manifest. The empty manifest was refused, but that was ignored.
- **Fix.** A loss is reported only if the store then has that very manifest.
- **Cost.** None.
- **Tests.** The script `recovery/recover_reports_a_loss_for_one_slow_store`.
