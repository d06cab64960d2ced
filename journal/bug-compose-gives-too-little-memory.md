# The Compose file gives ingest nodes too little memory to merge

**Found by:** the project's own record.

**How it showed.** With no compact node, appends go on only if ingest nodes have 1.7 GiB. `deploy/compose.yml` limited them to 2 GiB, of which four fifths is 1.6.

**Cause.** A smaller ingest node has no share for merges.

**Fix.** The file gives 3 GiB. **Still open:** a smaller node answers 429 after 2,048 commits to a partition.

**Cost.** The trial cluster may take 3 GiB more.

**Test.** The script `small_ingest_node_needs_a_compact_node` shows what is open. The container was not run.
