# A node that lived through a failover called a sound tree `corrupt`

- **Found by** a tester of the core, a model.
- **Showed as** a final error for 10 to 30 s, on questions and on appends, after a failover that had lost one append of another tree.
- **Cause.** An owner tells its readers how far its log is saved, and one reader serves all trees in that log. So the node looked for a slot of the lost history. It had no piece from there, so nothing showed it the rollback, and it reported a loss that the store did not show.
- **Fix.** A reader remembers how far its writer has vouched. If a slot before that is missing, and nothing in the store vouches for it, the node has seen a lost write and stops.
- **What failed.** At first a node also stopped for an owner whose pieces it had just found missing, which `a_running_reader_takes_no_lost_piece_of_an_open_epoch_from_its_owner` caught. It now takes nothing from such a reply. Before, it took the log's length, which was the same bug.
- **Not chosen.** To stop for any slot that the log does not vouch for. Another tree's manifest may be what does, and then every new node would stop too. To forget the owner's word and go on: the node's caches may hold more of that history.
- **Left.** A successor may have fenced the log behind the gap before it stops. A whole record overrules that fence.
- **Tests.** `shared_logs::a_node_that_lives_through_a_failover_calls_no_sound_tree_corrupt`; the script `log/short_failover_calls_a_sound_tree_corrupt`.
