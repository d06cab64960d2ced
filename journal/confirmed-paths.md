# The server confirms a held path

## The problem

A client holds its recent paths, and fetches only the rest of a related one. It named its leaves by id, and joined the reply to any held path whose node at the reply's first depth had the same id, key and events. That is a guess: one node's look stood for all its ancestors.

Measured on 0.9.0: a named stream saves 6,000 nodes, the tree is backed up, and the stream saves 6,000 more, which a client reads. After a drop and a restore the stream saves 6,000 others, which differ only in their first node. The client returned the old first node for the new leaf.

A restore that ends every stream is no cure by itself. Trees that 0.9.0 restored have reused ids already, and a copy of a whole store goes on with the same streams.

## Options

Only the last was built. The others fell to a reading of the code.

| what the server checks | why not |
|---|---|
| the incarnation | It was the first plan. But a restore into another store keeps it, and so do a failover, a recovery and a copy of the prefix |
| a hash of the path's contents | Exact, but no such hash is stored. The server would read the whole path, which is what holding is to spare, or every node would carry 16 more bytes |
| the leaf's stamp: its slot and the millisecond | Two histories can agree by chance. And a head that was cached from the log has no time, so its tag would change with the merge |
| the reply's snapshot | It is the end of one node's view, which the next node has often not reached |
| **the leaf's commit, and a place in its log with the epoch's id there** | chosen |

A slot's number and its epoch's random id already stand for the whole log up to it, for tokens and backups. So the fact was stored, and no format changes.

## The design

A tag is the leaf, a hash of the incarnation and the leaf's slot, a place in the log, and the epoch there. The slot is in it because a recovery can take a node out of a merged file, and a node that gets its id again has a later slot.

- **The reply names the path that it continues.** A client may hold two paths with the same ids from two histories. A plain "confirmed" would let it pick the wrong one.
- **The tags have their own header.** Inside `Rootline-Held` they would get a 400 from a node of 0.9.0. As it is, such a node sends the whole path with no tag, and the client holds nothing. Clients of 0.9.0 work as before, with their old risk.
- **Making a tag reads nothing.** The place is the slot after the leaf's, or the start of the manifest's epoch if that is later.
- **A reply renews the tag.** Once later epochs are merged, only the store knows the old one. Measured on a warm node after two takeovers: the old tag cost 2 reads in 2 rounds for each query, and the renewed one none. Only the deepest related tag is checked, and the next if that fails.
- **A cache on disk needs nothing more.** A tag does not depend on the node, the process or the filter. One that is stale or malformed is ignored, in the same request. The reply gives the shared depth, so a path with gaps can be joined too.

## The writer's probe

Python's writer answered a receipt of another incarnation by asking the cluster for the tree's incarnation, to tell a restore from a stray server. Hinted addresses are proven by now, and only a tree that was made from the writer's own can acknowledge its ids. So such a receipt is a `Conflict` at once, and the probe is gone.

## Tests

`test_a_path_of_another_history_with_the_same_ids_is_never_used` runs two copies of one store behind one address, with the same incarnation, stream and ids. The server's and the Rust client's halves are `a_path_continues_only_a_tag_of_its_own_history` and `only_the_path_that_the_server_confirms_is_continued_and_its_tag_is_renewed`.
