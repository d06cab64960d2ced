# `import` doubles the events of nodes that joined exports share

**Found by:** a second tester of the clients, a model.

**How it showed.** Two outputs of `paths` were joined, and each node of their trunk got its events twice.

**Cause.** Every row with a node's id added events, also where a row is a whole node.

**Fix.** A row knows which export it is from: each whole-node row is its own, and CSV begins a new one at a repeated header. A node that comes again must be the same, and is saved once. In CSV joined without headers, the same events in two places are refused.

**Cost.** An export that was cut within a node, with a header on each piece, is refused.

**Test.** `a_node_that_joined_exports_share_is_saved_once`; the script `joined_exports_double_events`.
