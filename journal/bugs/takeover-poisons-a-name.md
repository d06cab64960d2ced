# A takeover made a name `corrupt` in a restored copy

- **Found by** the tester of the log's changes, a model. It came with the second record of names, and was never released.
- **Showed as** a final `corrupt` for `GET` and `PUT` of a tree that the copy had never held.
- **Cause.** A node that was left running wrote `used-names/NAME` beside its fence, with no look at the store. That record without a descriptor means a lost descriptor.
- **Fix.** Each attempt at that write first finds the descriptor. Waiting for the fence would not do, since a short loss passes the witness.
- **Cost.** Two more reads when a name is first used. A write that the restore itself overtakes still lands, and the error says what to delete.
- **Test.** `a_takeover_leaves_no_trace_of_a_name_in_a_copy_from_before_the_tree`; the script `takeover_poisons_a_name_in_the_copy`.
