# A copy of a copy hung from the wrong twin

**Found by:** a tester of the clients, a model, with random chains of copies: 28 of 160 went wrong.

**How it showed.** One twin's path was copied from `night` into `open`, and the other's into `mine`. `copy-paths mine open` took the twins for one node.
So did a copy from `night`, after the first twin had come through `mine`.

**Cause.** The source's records only paired nodes, and never parted them. And a target recorded only its nodes' last source.

**Fix.** Nodes that both sides have from one tree, under different ids, are two nodes. A turn also records the ids that its source has from earlier trees, so that holds through any chain, even once the trees between are dropped.

**Not taken.** Finding the trees between when a doubt arises needs them to exist. A further turn for each earlier source is not atomic with the nodes.

**Cost.** A copy into an empty tree reads its source's records too. A record grows by a run or more for each earlier tree.

**What is left.** An import inherits only if a doubt has made it look for the file's tree. Looking always would make every import wait for every tree of the cluster.
So if a copy's file came first, a twin from the original is still taken for its node: `twin_after_a_copys_file_is_merged`, which is expected to fail.
So is `guessed_twin_is_copied_again`, where the original's export then pairs the wrong twin, and a later copy adds a third.

**Tests.** The script `copy_of_a_copy_hangs_from_the_wrong_twin`, and `paths_that_come_through_other_copies_keep_their_shape`.
