# The reproductions' rig could signal a stranger's process

- **Found by** the tester of the core, a model, by reading, after a compact node ended with no line in its log. That the rig killed it was never shown.
- **Cause.** `rootline up` reaps a node that stops by itself, and the rig later sent SIGKILL to its id. A busy machine with 32,768 ids gives them out again within a minute.
- **Fix.** The rig remembers when each process began, and signals only that one.
- **Test.** None forces an id to recur. Every script passes through this code.
