"""`ROOTLINE_AUTO_RECOVER=1` keeps a node from starting, and so do 0 and an empty value.

Promise R10. docs/deploying.md says that each option has its variable, and `rootline serve --help` shows this one as a flag with no
list of values. deploy/compose.yml sets the other flags' variables to 1.

Cause: the flag in crates/server/src/serve.rs parses its variable as a strict `true` or `false`.

Expected: the node starts.
--control sets `true`."""

# Open: auto recover variable refuses 1

from rig_log import *

c = small_cluster()
env = KEYS | {"ROOTLINE_AUTO_RECOVER": "true" if CONTROL else "1"}
query = Node("query", "s3://rootline", c.url("store0"), env=env, wait=False)
verdict(not query.url, f"the node does not start: {' '.join(query.said().split())[:100]}")
