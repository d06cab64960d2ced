# The record of a log's end reached a copy that lacked its slot

- **Found by** the project's own journal, and shown by the script `record_overtaken_by_a_short_restore`.
- **Showed as** a sound copy that was `corrupt` until that record was deleted by hand.
- **Cause.** The record is conditional on the one before, which a copy from just before the slot has too.
- **Fix.** An owner whose log rests keeps its last slot, looks for it after the acknowledgement, and puts it back if the record is there without it. Then it stops. The append is kept.
- **Undone.** `verify --repair` at first lowered a record that was at most two slots ahead, if its writer's witness had not risen since. The fix's tester showed that any clean stop within 4 s of a commit looks the same.
  With that slot lost, the alert's own advice gave up acknowledged nodes, their ids were used again, and a child got the wrong parent (`repair_gives_up_acknowledged_nodes`, `repair_calls_a_shortened_log_sound`). The proof below says as much: only the operator can know.
- **Why not take the record back.** The slot was acknowledged by then, and something else may have deleted it. To put it back is right in both cases.
- **At first only the last slot** was put back. [Earlier ones](busy-owners-record-overtaken.md) now are too.
- **Cost.** One read after a commit that no other follows, beside the reply. No round is added.
- **A test that it moved.** The new read shifts the simulation's histories, and `most_of_the_nodes_take_over_within_3_s_…` then failed in two of its eight. Of 48 seeds, 14 miss its 3 s without this fix and 16 with it. So it keeps its limit, and is now a known issue.
- **Left** (`record_outlives_its_writer_in_a_restore`): a writer that ends. The tree is `corrupt` until the record is deleted.
- **Proof, for a writer that ends.** Let the record be the last write before the acknowledgement. In one history it lands, the client is answered, the writer ends, and the slot is deleted. In the other it lands in a copy from just before the slot, and the writer ends.
  The stores are equal, and the first must give an error. They differ only if a third write comes between the slot and the record, and the record is conditional on it. That is a further round for every acknowledgement.
- **Looked at again.** The proof holds. A marker that is written *beside* the slot, with the record conditional on it, adds no round. But the small marker mostly lands first, and a copy from between the two is the same case, so it would only narrow the window, for a third write in each commit.
  Writes after the acknowledgement cannot help, since the writer may end before them. The result is an error and loses nothing, so no acknowledgement pays a round for it.
- **Tests.** `an_owner_whose_record_a_restore_overtakes_puts_its_slot_back`, `an_overtaken_record_whose_writer_has_ended_stays_until_it_is_deleted`, `a_repair_leaves_the_record_of_a_lost_last_slot`; the script.
