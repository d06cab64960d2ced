# A recovery of over 28 s never ended beside writers

- **Found by** a tester of recovery, a model.
- **Showed as** sixteen rounds, and then the advice to stop the nodes.
- **Cause.** A node took any seal that had stood for 28 s for that of a killed recovery.
- **Fix.** A recovery changes `probes/ID` every 7 s, and the 28 s count from its last change. The seal itself could not be renewed, since it is the id of the epoch that is being written.
- **Cost.** One more read for each takeover that a frozen partition refuses. A killed recovery leaves that object until the next one.
- **Test.** `a_long_recovery_ends_beside_a_writer`.
