"""A node without tokens answers 403 to `Host: localhost.`, which is the absolute spelling of `localhost`.
Browsers and curl send it for a URL such as http://localhost.:7400.

Promise S1 refuses only a foreign `Host`.
Cause: crates/server/src/transport/mod.rs, `is_loopback_host`, and crates/server/src/routes/origin.rs, `refuse_foreign_names`, compare
names with their last dot.

Expected: 200. --control leaves the dot out.
"""

# Open: localhost with a trailing dot is refused

from rig_owners import *

url = start_node("ingest", start_store()).url
host = f"localhost{'' if CONTROL else '.'}:{url.rpartition(':')[2]}"
status, body, _ = call(url, "GET", "/v1/trees", headers={"Host": host})
verdict(status != 200, f"Host: {host} got {status} {body[:200]}")
