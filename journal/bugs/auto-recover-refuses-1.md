# `ROOTLINE_AUTO_RECOVER=1` kept a node from starting

- **Found by** a tester of the log, a model.
- **Showed as** a usage error.
- **Cause.** The flag took only `true` and `false`.
- **Fix.** It has the other flags' parser.
- **Cost.** None.
- **Tests.** The script `log/auto_recover_variable_refuses_1`.
