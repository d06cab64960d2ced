# Hand-overs: a batch waits for a parent that is not saved yet

A worker that passes a state on had to wait for its acknowledgement first, so 100 hand-overs in a row took 31 s on the `s3` profile.

| option | verdict |
|---|---|
| Try the append, and wait only after `unknown_parent` | Not built. Each refusal costs a proof of the parent's log and a commit, which is the delay that was to be saved |
| Wait at the receiving node, asking the parents' owners, and then append as usual | Chosen. It changes nothing in the commit path, so it cannot break a promise. A hand-over costs one commit |
| Queue the child behind its parent in the same partition | Added later. The owner takes the parent from its stream's uncommitted blocks. In the simulation, 100 hand-overs between two streams take under 2 s, where one commit each takes over 10 |
| The same across the partitions of one log | Not built. Snapshots assume that a parent's piece is committed before its child's, and two pieces of one slot could each hold the other's parent. With the child in the next slot, a hop would still cost a commit interval |

**What the design had missed.** A batch is saved whole. If two writers pass a state back and forth within one batch's linger, each batch holds a parent of the
other, and both wait for ever. Splitting a batch after `parent_pending` would cost a whole wait for each hop. So a client that waits for parents begins a
new batch at each node with a parent in another stream. That makes the dependencies follow the order of time, at the price of small batches, which is why
it is an option of the writer and not the default.

Waiting batches have an eighth of the memory for appends. Past that they are answered at once, or they could keep out the parents that they wait for.

A stream counts what its log has queued. So an owner whose log has failed must not say that a parent is saved: the child would get a final `unknown_parent`
for a parent that its writer is about to send again. For the same reason, a child that relied on a queued parent and then gets `unknown_parent` waits once more, now for the parent to be saved.

At first every batch could queue behind a parent, whether or not it had asked to wait. With the log's writes held, 0.7.0 answered such a child with `unknown_parent`, and the new code with 200.
Now only a batch with `wait_for_parents_ms` queues. The first story for this sent the child through a query node, and it was saved even with the fix. The likely reason is that a node repeats a refused call when it finds its descriptor stale, and by then the parent was saved.
