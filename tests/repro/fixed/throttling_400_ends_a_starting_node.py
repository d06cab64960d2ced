"""STS throttles with 400 and the code Throttling. A node judges the replies of the store and of its source of credentials alike,
so a proxy of the store gives that reply here, for 3 s, to a starting node with static credentials.

Expected (stores.md): the node waits.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT)
end = time.time() + 3
proxy = Proxy(
    c.url("store0"), lambda *_: s3_error(400, "Throttling", "Rate exceeded") if time.time() < end else None
)
n = Node("query", "s3://rootline/other", proxy.url, wait=False)
time.sleep(8)
print("exit code:", n.process.poll(), n.said().strip()[-330:])
verdict(n.process.poll() is not None, "a starting node takes throttling for a lasting refusal, and exits")
