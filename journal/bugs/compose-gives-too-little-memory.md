# The Compose file gives ingest nodes too little memory to merge

**Found by:** the project's own record.

**How it showed.** With no compact node, appends go on only if ingest nodes have 1.7 GiB. `deploy/compose.yml` limited them to 2 GiB, of which four fifths is 1.6.

**Cause.** A smaller ingest node has no share for merges.

**Fix.** The file gives 3 GiB. A smaller node [now merges too](small-ingest-node-needs-a-compact-node.md).

**Cost.** The trial cluster may take 3 GiB more.

**Test.** The container was not run.
