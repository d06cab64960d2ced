# A policy closed a tree that was in use again

**Found.** A tester of retention, a model, paused the keeper at its close. The writer got `closed` 0.1 s after an acknowledged append, and the tree was then dropped.
Script: `retention/paused_keeper_closes_a_tree_in_use`.

**Cause.** The keeper counted and then closed. Appends do not change the descriptor, so its swap could not see them.

**Fix.** The policy first becomes `Due`. The keeper ends the epochs and counts again, and one swap then closes the tree and begins the removal. Any later append needs a takeover, which reads the descriptor anyway, and must first take `Due` back.
So the writer and the keeper race for one swap. The finder's idea, that the keeper reopens the tree, would have left writers waiting for a paused keeper.

**Also.** A tester of the server's door, a model, found that a policy's close and drop left no second audit line (`door/policys_drop_has_no_second_audit_line`). The keeper now reads the outcome back and logs it.
That script failed once while this was made, with its `rootline up` gone. It then passed 42 times, and the cause was not traced.

**Tests.** `policies::a_writer_that_comes_back_at_the_last_moment_keeps_its_tree_open`, and the audit script.
