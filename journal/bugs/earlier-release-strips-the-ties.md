# An earlier release strips the ties

- **Found by** a tester of the fixes, a model.
- **Shows as** counts that include a child whose parent is unknown, once the parent's partition has gone back alone. The child was appended by 0.5.1 or earlier, or such a release has written its manifest since its merge. Its path is `corrupt`, and `verify` names it.
- **Cause.** An earlier release writes no [ties](copy-synced-over-the-prefix.md), and writes a manifest without the bytes that it passed over.
- **Can a missing tie be told from none?** Not from a manifest or a slot: both have no ties in either case. The next merge by 0.6.0 adds those of its own slots, and the manifest then looks complete. Only the blocks' heads and the rows of children tell.
- **Designed at first, and not built.**
  - To rebuild the ties of a manifest that has none from its rows of children, in questions and in merges. That reads every such row, and a head for each stream with a parent, since ids do not say which parent is the youngest.
    Every tree of 0.5.1 would pay that in each query node's first question, and again after each write by an old node. It also misses the slots of an old owner, and the manifests that 0.6.0 has merged into.
  - The same for the newest runs only. It has the same gaps, and misses any older loss.
  - A mark that the ties are complete, which earlier releases would drop with them, and a job that rebuilds them. This would work, but changes the stored format, and questions would have to wait for that job on every upgraded or restored tree.
  - Ties in the runs' files, which no release rewrites in place, or a manifest that earlier releases refuse. Both change the format, and neither helps a child that is already stored.
- **Why no fix is cheap.** Of two trees without ties, one may differ from the other only in the parent of a single node. So some reader must see every fork before a question about the whole tree is answered. A fix is possible at that price.
- **Fix.** The third design, without its two costs.
  - The mark is the range of untied slots. It follows a manifest's ties, so earlier releases pass it over and drop it, and the format's number stays. A slot now always ends with its list of ties, even an empty one.
  - The job (`catalog/untied.rs`) writes no file, so it needs no claim: it reads the heads of 16 runs, looks up the last parent in each stream, and swaps the manifest. A new kind of claim would have made manifests unreadable to 0.7.0.
  - Questions do not wait for it, since on a tree of 30 billion nodes that would stop every count for hours after an upgrade. Where the untied partitions hold under 12 MiB, a question reads their heads itself.
- **Cost.** Every tree of 0.7.0 has all its heads read once, since nothing shows whether an earlier release has touched it. That was not timed on a large tree. Until then a large tree is as exposed as before.
- **Test.** `crates/engine/tests/formats/ties.rs`, on the buckets of formats 1 to 5. All three tests fail on 0.7.0.
