# Two owners kept each other from recording a log's end

- **Found by** the tester of the log's changes, a model. It came with [the record](../strays-and-holes.md), and was never released.
- **Showed as** an idle tree that wrote twice a second after one pause of its owner, and slots of 20 s whose loss gave 59 of 69 nodes with status 200.
- **Cause.** An owner raised the record only on top of its own last version. The replaced owner and its successor each spoiled the other's turn.
- **Fix.** Any version from that one on will do, since all were written after the slots. Stopping the replaced owner would have left its last slots unrecorded under a successor that commits nothing.
  Only an owner that still has the log replaces a stray record.
- **Cost.** None.
- **Test.** `a_replaced_owner_that_lives_on_lets_its_successor_record_the_end`; the script `two_owners_never_record_the_end`.
