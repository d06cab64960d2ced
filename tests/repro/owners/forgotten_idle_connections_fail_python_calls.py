"""A Python client has been used by eight threads, and then rests. A firewall forgets its idle connections, and drops what is sent on them.
New ones work. The next call tries one forgotten connection after another, waits for 30 s and fails, although the node is sound.

Promise P1: a client passes over what has failed, and retries. F1: a cut costs time.
Cause: python/src/rootline/connections.py, `Pool._take_idle`, keeps up to 64 idle connections for ever, and a timeout on one drops none
of the others. Each attempt of `Transport.call` takes the next, and waits twice as long. The Rust client keeps them for 20 s.

Expected: the call is answered. --control forgets nothing.
"""

# Open: forgotten idle connections fail python calls

import rootline
from rig_owners import *

store = start_store("s3")
ingest = start_node("ingest", store).url
client = rootline.Client(Relay(ingest, forgetting(1000 if CONTROL else 25)).url)
list(ThreadPoolExecutor(8).map(client.create_tree, [f"t{n}" for n in range(8)]))
time.sleep(27)

began, failure = time.time(), None
try:
    client.create_tree("later")
except rootline.RootlineError as error:
    failure = error
took = time.time() - began
print(f"the call took {took:.1f} s")
verdict(failure, f"a call to a sound node failed after {took:.0f} s: {failure!r}")
