# A lost witness ended its node

**Found by.** Testers of the log, both models, and a known issue of 0.8.0.

**How it showed.** A node exited if its witness was deleted: with several stores, after a change of coordinator that it had missed, or while the reply to its write was slow.

**Cause.** Only the roster could tell a lost witness from a rollback, and that lies in one store. In the third case the witness was put back with the count from before the write.

**Fix.** A node creates `births/ID` in each store after its witness. A store that has it is no copy from before the witness. The witness is put back with the highest count that was offered.

**Cost.** One write in each store when a node starts.

**Tests.** `a_witness_that_one_of_several_stores_has_lost_stops_nobody`; scripts `log/lost_witness_ends_a_paused_node` and `log/witness_lost_beside_its_write_ends_a_node`.
