# A warning follows the cause of an exit

**Found by** CI on a very busy machine, in `a_store_that_goes_back_keeps_its_copy_and_all_later_appends`.

**Showed.** A node rightly stopped after a rollback, but `chaos` reported a crash. The last line of its log was a warning about a peer.

**Cause.** A server does not wait for its tasks when it ends. One of them logged between the error and the exit.

**Fix.** Printing the cause closes the log. A checker that sought the last `error:` would have passed too, but operators and supervisors also read the last line.

**Test.** `nothing_is_logged_after_the_cause_of_an_exit`. It was not run without the fix.
