# A finished import fails when it is repeated on a closed tree

**Found by:** a tester of the clients, a model.

**How it showed.** `import` and `copy-paths` said that the tree is closed, with nothing to add.

**Cause.** They opened a stream before they compared.

**Fix.** It is opened only if a node is missing.

**Cost.** One more round trip before the first node.

**Tests.** The script `repeated_import_fails_on_a_closed_tree`.
