# Nodes that restarted after a failover gave a lost id out again

**Found by** reading (K13), and shown on real processes by a model that tested 0.10.0.

**How it showed.** The nodes noticed a failover and exited, and systemd started them again. A job reopened its named stream, and saved another node under a lost id. A worker that held that id then saved its child below the wrong parent.

**Cause.** The only nodes that knew of the rollback took that knowledge with them.

**Fix.** A node that stops looks for proof of a rollback: an older witness, roster, descriptor or manifest, or a slot that is gone together with its record of acknowledgements. It then writes `rollbacks/last`. In a tree that has had a name, an owner reads that key when it takes a stream up, and so does the opening of a name. Streams whose names are no younger than the note then count as ended. `recover --failover` deletes the note.

| option | verdict |
|---|---|
| A note at every exit for a lost write | No. Nodes also exit for one lost slot, and for a recovery's cut. That would end the named streams of all other trees |
| Refuse only the opening of a name | No. A job that has opened its name before the failover could still take a lost id |
| A retryable refusal until `recover` | No. With no operator, jobs would wait for ever, and the answer after `recover` is `conflict` anyway |
| End all streams | No need. A stream with no name has one writer, which knows what it has sent |
| End named streams after every restart of all nodes | No. Each upgrade would end them |
| Compare the store's address | No. Nodes may reach one store by different addresses, and a failover often keeps the address |
| List a folder of notes at each takeover | Built first. A takeover then needed a listing, which a story forbids, and the further request shifted three narrow stories into failing |
| Read the note only for a tree that is older than the cluster's uptime | Built second, and broken by a model that tested it. An heir takes over before the uptime has changed, and a creator's fast clock makes a tree look young. 2 of its 42 random failovers gave an id again |
| Read it for every tree | Built third. Right, but trees with no names pay a read for nothing, and 24 stories shifted into failing. So the descriptor says whether a tree has had a name |

The same tester found that an older descriptor or manifest stopped a node with no note, and that an owner never saw a note that came after its takeover.

**Cost.** A tree's first name takes a swap of its descriptor. In such a tree, an ingest node reads the note at most once a second while it takes streams up. While a note exists, each owner reads each such tree's names once.

**What is left.** A note that comes after an owner has taken a stream up is heeded only when the name is opened again. A node that wakes after `recover` leaves a note that ends newer streams too. Both have open scripts. Names are compared with the note by the store's times, so a copy of the bucket that stamps them anew may reopen them; that was not tried. If every node dies before it notices, the replica has the bytes of a cluster that has merely crashed. Nothing can tell those apart, so that stays in the limits. A node that loses both its witness and its birth takes that for a rollback (K34), and now also ends the named streams.

**Tests.** `ended_streams::nodes_that_start_after_a_noticed_rollback_…`, the two stories after it, and `nodes_that_stop_for_a_lost_slot_or_a_recovery_note_no_rollback`.
