# Who is a member

Until 0.4.0 a node was a member if it answered at an address. Three bugs came of that, and all lost acknowledged appends.

**Decision.** A call carries the sender's id and the id of the life that it is meant for (`cluster/gate.rs`). A member's id is that of its witness. The receiver
refuses a call for another life, and one whose sender has neither a seat in its roster nor a witness in each of its stores.

**Why that is enough.** Take an original O and a copy C. A node on C wrote its witness after the copy was made, so no node of O finds it. Then O never seats it, never
learns its id, and never calls it. Nodes on C know O's ids, but their calls are refused. This holds too where C is a replica that goes on receiving O's witnesses.
A poll is the one call to "whoever is at this address", so there the caller checks the one who answers as well. `restore` and `verify --repair` write a witness for
as long as they call.

**Rejected.**
- A stored cluster id: a copy has it.
- The store's URL: it may change, and two URLs may lead to one store.
- A nonce written for each handshake: it proves no more than a witness that is new at each start, and makes joining wait for a write.
- Talking to 0.4.0 in its own messages: its replies do not say who gave them, so a forwarded append could still be acknowledged by a stranger.

**Cost.** Nodes of 0.4.0 and later ones do not understand each other. In the upgrade a new query node reads from the store alone until the ingest
nodes are replaced. It first refused appends too, which [was a bug](bugs/upgraded-query-node-takes-no-append.md). A newcomer costs each node that it calls one read in each store, until it has a seat. A restarted node gets forwarded appends only once it is seated.

Not covered: two stores that are synced both ways while both have running nodes. Conditional writes do not hold there either.
