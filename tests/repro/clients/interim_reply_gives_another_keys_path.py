"""A proxy sends one `103 Early Hints` before a reply. The Python client takes it for the reply, and keeps the connection. Later calls then
get the answers to earlier ones: `node` gives another key's id, and so leads to another key's path.

Promise: B7, P1 and P9 (a call gives the right answer or an error).
Cause: python/src/rootline/connections.py, `Pool.exchange`. `http.client` passes over the status 100 only. Any other interim reply has no
body, so it counts as read to its end, and its connection goes back among the idle ones while the true reply is still to come.
Expected: the client reads on to the final reply. At the least, no later call gets an answer that is not its own.
--control: the proxy sends no interim reply.
"""

# Open: interim reply gives another keys path

import rootline
from rig_clients import *

c, url = small_cluster()
with rootline.Client(url).create_tree("t").writer() as w:
    root = w.append(None)
    ids = {key: w.append(root, [("crash", key)], key=key) for key in (f"run-{n}" for n in range(8))}

hints = [] if CONTROL else [b"HTTP/1.1 103 Early Hints\r\nLink: </app.css>; rel=preload\r\n\r\n"]
proxy = interim_proxy(url, lambda *_: hints.pop() if hints else b"")
tree, found = rootline.Client(proxy, retry_for=5).tree("t"), {}
for key in ids:
    try:
        found[key] = tree.node(key)
    except rootline.RootlineError as error:
        print(f"node({key!r}) raises {error!r:.140}")
time.sleep(0.5)
ends = {key: tree.path(leaf)["key"][-1].as_py() for key, leaf in found.items()}
wrong = [f"{key} gives the path of {end}" for key, end in ends.items() if key != end]
assert len(found) >= len(ids) - 1
verdict(wrong, f"{len(wrong)} of {len(ids)} look-ups got another key's answer: {', '.join(wrong[:2])}")
