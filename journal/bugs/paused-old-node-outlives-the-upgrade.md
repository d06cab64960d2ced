# A paused old node outlived the upgrade

- **Found by** a tester of recovery, a model.
- **Showed as** a ready node of 0.8.0 that gave a final `corrupt` for sound trees, and took partitions from new nodes.
- **Cause.** The new roster only keeps old nodes from starting.
- **Fix.** The node that replaces the roster then sets each old witness's count back to 1, which makes its node exit. An idle node's count is 1 already, and 0 makes 0.8.0 read the roster and answer `corrupt`. Before format 8, a lower count would also turn slots into strays. Those witnesses get a version that their nodes cannot read, so they take no partitions. I expected those to refuse all calls too, but they still answer `corrupt` for a tree of the new format. `recovery/paused_unused_old_node_outlives_the_upgrade` shows that.
- **Cost.** One read and one write for each witness, once. A node that is killed between the two steps leaves the old ones as they were.
- **Test.** The script `recovery/paused_old_node_outlives_the_upgrade`.
