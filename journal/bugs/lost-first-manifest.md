# A lost first manifest left two owners

**Found by.** A tester of the log, a model.

**How it showed.** A manifest was lost before its first receipt had landed, and the next owner wrote a new one. One of three acknowledged nodes stayed, and a query node missed later appends.

**Cause.** Both manifests had version 2, and a node took only a higher version, so it went by the one that it remembered.

**Fix.** The same version with other epochs is another history, and stops the node that remembers the first.

**Not chosen.** Starting versions at the clock would spare that node. But a rebuilt manifest counts on the clock being far above every version.

**Tests.** Scripts `log/lost_first_manifest_leaves_two_owners` and `log/lost_first_manifest_hides_later_appends`.
