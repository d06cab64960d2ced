# A lost roster stopped every node that knew it

- **Found in** the project's own journal.
- **Cause.** An absent roster was taken for a store that had gone back.
- **Fix.** A store that has gone back to before the roster has lost the witness too. So a node that finds no roster checks its witness, and then writes the roster that it knows, under a version that is far ahead of any that it can have missed.
  A roster that is there but older still stops the node. One that a starting node founds meanwhile [did too](lost-roster-and-a-start.md).
- **Test.** `a_lost_roster_is_written_again_and_stops_nobody`.

A lost witness went on stopping its node, until [a later fix](lost-witness-stops-its-node.md).
