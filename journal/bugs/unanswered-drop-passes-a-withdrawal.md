# A drop without a reply overrode a withdrawal in a tree that had lost a file

**Found by** a tester of retention, a model: `retention/lost_file_lets_an_unanswered_drop_pass_a_withdrawal`. [Our own fix](repeated-drop-is-refused-too-late.md) had caused it.

**Cause.** Missing files and an attempt without a reply were together taken for a drop that had begun on a full store, so the clients left out the revision. Neither proves anything.

**Fix.** Only a node's reply that the store is full counts. A node gives that only if the drop was still admitted when it went to delete files, and otherwise refuses it. The second half was a hole of its own, which showed at once in `retention/lost_file_lets_a_drop_on_a_full_store_pass_a_withdrawal`.

That reply takes three of the store's deadlines, and the Rust client gave a first attempt only a quarter of its timeout. A drop now gets all of it.

**Not taken.** Letting a drop through if all the tree's files are gone. A small tree has only one, and the log may still restore it.

**Cost.** If a drop has begun on a full store, its client hears nothing, and another change overtakes it, the call fails with `corrupt` and must be made again. Python's first attempt waits 10 s, so it is open to that.
A Rust drop on a connection that a firewall has forgotten is repeated after 30 s and not 7.5.

**What is left.** A withdrawal that comes after a drop has begun to delete is confirmed, and cannot bring the files back.

**Tests.** Both scripts failed before.
