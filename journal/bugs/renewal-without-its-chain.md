# A renewed certificate without its chain was applied

**Found by:** a tester of tokens, the HTTP API and the page, a model.

**How it showed.** Clients could no longer connect, and `rootline_unusable_secrets` stayed 0 (`certificate_without_its_chain_is_applied`).

**Cause.** Only the name and the dates were checked.

**Fix.** A node that could verify its own chain at its start verifies each renewal too. Our first plan was to demand that at the start as well. But a node may rightly trust only the others' authorities.

**Cost.** None.

**Test.** `a_renewal_that_the_nodes_own_authority_cannot_verify_is_not_applied`, and the script.
