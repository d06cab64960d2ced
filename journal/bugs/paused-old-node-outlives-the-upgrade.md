# A paused old node outlived the upgrade

- **Found by** a tester of recovery, a model.
- **Showed as** a ready node of 0.8.0 that gave a final `corrupt` for sound trees, and took partitions from new nodes.
- **Cause.** The new roster only keeps old nodes from starting.
- **Fix.** The node that replaces the roster then sets each old witness's count back to 1, which makes its node exit. An idle node's count is 1 already, and 0 makes 0.8.0 read the roster and answer `corrupt`. Before format 8, a lower count would also turn slots into strays. Those witnesses get a version that their nodes cannot read, so they take no partitions. I expected those to refuse all calls too, but they still answer `corrupt` for a tree of the new format. `recovery/paused_unused_old_node_outlives_the_upgrade` shows that.
- **Cost.** One read and one write for each witness, once. A node that is killed between the two steps leaves the old ones as they were.
- **Test.** The script `recovery/paused_old_node_outlives_the_upgrade`.

## Why an unused node of 0.8.0 cannot be ended

Its code is fixed, so only the store and its peers can act on it. These are all the places where 4b942d6d stops.

| it stops if | why that cannot be brought about |
|---|---|
| a descriptor, manifest, slot or tie that it has seen goes back | It has seen none |
| its witness's count is below its own | That is 1. For 0 or no witness it reads the roster first, unless it has several stores |
| its witness is damaged | It reads the roster first |
| the roster has gone back, was deleted with its witness, or seats a twin | It must read that roster, or be sent one in its own protocol |

A roster that it cannot read gives an error there, and no stop. One that it can read, or that is absent or damaged, lets any node of 0.8.0 start and write beside the new ones, which is far worse.
It reads a tree's descriptor beside its witness, so an unreadable witness does not reliably come first either.
So no content of today's objects ends it on one store. What would is a new place for the roster, with another object to keep old nodes from starting, or new nodes that speak the old protocol. Both are code only for old programs.
The node takes no partition, and its error says that the object may be in a newer format.

## Deleted, and put back

The fix was deleted as code for old programs, and a paused node of 0.9.0 then ended writers with `corrupt`. A final error for a sound tree is a wrong answer, so the half that lowers counts is back. It now goes by each witness's own bytes and not by the roster's format, since a witness from before format 8 stays for a week and may meet a second upgrade. Those are left as they are. `an_upgrade_sets_the_earlier_nodes_witnesses_back_unless_slots_vouch_for_them` checks both sorts.
