# A lost roster stopped every node that knew it

- **Found in** the project's own journal.
- **Cause.** An absent roster was taken for a store that had gone back.
- **Fix.** A store that has gone back to before the roster has lost the witness too. So a node that finds no roster checks its witness, and then writes the roster that it knows, under a version that is far ahead of any that it can have missed.
  A roster that is there but older still stops the node. One that a starting node founds meanwhile [did too](bug-lost-roster-and-a-start.md).
- **Test.** `a_lost_roster_is_written_again_and_stops_nobody`.

**Not changed: a lost witness stops its own node.** A second object beside it could tell one lost object from a restore. But a prefix that is being emptied or synced loses one before the other, and the node
would write its witness again into the copy. Nothing would then tell it of the restore, and it would acknowledge appends on lost parents. A restart is the smaller cost.

A second look found no safe way either. The roster cannot vouch for a lost witness: a prefix is emptied in the order of its keys, so `members/` goes first, is written again as above, and is whole when `witnesses/` goes.
What would be safe is to forget everything and take a new witness, which is a restart. The script `lost_witness_stops_its_node` stays open.
