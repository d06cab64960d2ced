# `recover` reports a loss in a restored tree that is whole

- **Found by** a tester of the operator's tools, a model.
- **Showed as** "gave up the appends", after a young restored partition had lost only its manifest. Every node stays.
- **Cause,** by the finder's reading. A rebuild needs a receipt, and a restored log has only fences. So its end passes for a gap.
- **Not fixed, and not tried.** `ends/0` and the descriptor's `restores` say where that log ends.
- **Test.** `recovery/recover_reports_a_loss_in_a_whole_restored_tree`, which is expected to fail.
