# An exit during `close` loses every node

**Found by:** the tester of the clients, a model.

**How it showed.** A handler called `sys.exit(0)` while the `with` block was being left. The nodes were dropped, with status 0 and no message.

**Cause.** `close` stopped the senders and left the exit hook in a `finally`.

**Fix.** The writer stops only once its nodes are saved, so the exit hook finds it and saves them.

**Cost.** Ctrl-C in a `close` is followed by the exit's own wait, of up to `retry_for`. A second Ctrl-C ends that and reports the loss.

**Test.** `test_an_exit_during_a_close_saves_the_nodes`; the script `interrupted_close_loses_nodes_silently`.
