# A node without tokens serves any `Host`

**Found by:** the tester of the front door, a model.

**How it showed.** With the headers that a browser sends once a page's name has been pointed at 127.0.0.1, a tree was read and dropped.

**Cause.** The only guard was `Sec-Fetch-Site: cross-site`, and such a page is of the same origin as the node.

**Fix.** Where every call's right is checked, a node without tokens requires `Host` and `Origin` to name `localhost`, a loopback address or its advertised host.

Names without a dot were not exempted, although that would have spared the tests and scripts that sent `Host: x`. A neighbour on the same network can answer for such a name. Those now send `localhost`, and are otherwise the same.

**Cost.** A proxy that serves an open node under another name gets 403, until the node has a token or advertises that name.

**Test.** `an_open_node_serves_only_its_own_names_and_one_with_tokens_any`; the script `open_node_serves_any_host`.
